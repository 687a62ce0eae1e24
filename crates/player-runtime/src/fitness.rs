//! The check that a party makes before it puts credits at risk.

use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tollgate_model::Model;
use tollgate_player::Unfit;
use tollgate_protocol::Manifest;

/// [`tollgate_player::check_fitness`] by this thread's processor time, so that whatever else is
/// starting up beside it cannot fail it. It blocks for as long as a move takes.
pub fn check_fitness(model: &Arc<Model>, registered: &Manifest) -> Result<f64, Unfit> {
    tollgate_player::check_fitness(model, registered, thread_time)
}

/// The processor time that the calling thread has used.
pub fn thread_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
