//! The groups in which a mixture's experts take their inputs.

use tollgate_model::Shape;

use crate::kernel::{GROUP_SIZES, Grid};

/// How a batch's routes are put into groups. The host does not know who chose whom, so it allows for the most
/// groups that there can be.
pub struct Grouping {
    pub routes: usize,
    pub group_size: usize,
    pub groups: usize,
}

impl Grouping {
    pub fn new(shape: &Shape, slots: usize) -> Self {
        let (routes, experts) = (slots * shape.active_experts(), shape.expert_count());
        let fitting = GROUP_SIZES.into_iter().find(|size| size * experts >= routes);
        let group_size = fitting.unwrap_or(GROUP_SIZES[GROUP_SIZES.len() - 1]);
        // Each expert that is chosen may leave all but one place of a group empty.
        let groups = (routes + routes.min(experts) * (group_size - 1)) / group_size;
        Self { routes, group_size, groups }
    }

    pub fn places(&self) -> usize {
        self.groups * self.group_size
    }

    pub fn block_for_each_route(&self, threads: usize) -> Grid {
        Grid {
            blocks: (self.routes, 1),
            threads: threads.next_multiple_of(32).min(256),
            shared_bytes: 0,
        }
    }
}
