//! Taking runs further, many positions at a time.
//!
//! Reading a prompt, checking a claimed output, decoding, and making a lost cache again are all the
//! same work: writing the next rows of a cache from tokens that are known or expected.

use std::sync::OnceLock;
use std::sync::atomic::Ordering;

use tollgate_vm::Sampling;

use super::{Engine, Run, Score};
use crate::backend::{Batch, DeviceError, Sampler, Slot, Steered};
use crate::spec::steering::Steering;

/// The most further positions in a batch whose logits are copied to be scored. A device's batch is large,
/// and would otherwise hold gibibytes of the host's memory, and keep all its runs waiting for one thread.
const SCORED_POSITIONS: usize = 128;

/// A run, and how many rows its cache should come to have.
pub(super) type Goal<'a> = (&'a mut Run, usize);

/// A run's part in a batch.
pub(super) struct Share<'a> {
    pub run: &'a mut Run,
    pub slots: Vec<Slot>,
}

impl Engine {
    /// Does one batch: a position of each unfinished run, and then, first come first served and
    /// up to `max_positions` in all, further positions whose tokens are known or expected.
    ///
    /// To abandon a run, drop it.
    pub fn advance(&self, runs: &mut [&mut Run], max_positions: usize) {
        let unfinished = runs.iter_mut().filter(|run| !run.is_finished());
        self.run_batch(unfinished.map(|run| (&mut **run, usize::MAX)).collect(), max_positions);
    }

    /// Advances `run` until the stop rule fires.
    pub fn finish(&self, run: &mut Run) {
        while !run.is_finished() {
            self.advance(&mut [run], self.batch_positions());
        }
    }

    /// Takes the cache of `run` one batch further toward so many `rows`. Positions that the run has done
    /// before sample nothing, so they are as quick as a prompt.
    pub(crate) fn extend(&self, run: &mut Run, rows: usize) {
        let before = run.positions_run;
        match self.working_device() {
            None => self.with_crew(|it| it.run_batch(vec![(run, rows)], it.replay_positions())),
            Some(_) => match self.plan(run, rows, self.replay_positions()) {
                Ok(slots) if slots.is_empty() => {}
                // It has been turned out, and must not hold up the device's runs.
                Ok(_) if !run.is_on_device() => {
                    return self.without_device().with_prefixes(0).extend(run, rows);
                }
                Ok(slots) => self.merger.submit(self, Share { run, slots }),
                Err(error) => self.evacuate(run, &error),
            },
        }
        self.positions_run.fetch_add(run.positions_run - before, Ordering::Relaxed);
    }

    fn run_batch(&self, goals: Vec<Goal>, max_positions: usize) {
        let mut spare = max_positions.saturating_sub(goals.len());
        let mut spare_scored = SCORED_POSITIONS;
        let (mut on_device, mut on_processor) = (Vec::new(), Vec::new());
        for (run, rows) in goals {
            let is_scored = run.scores(run.position());
            let most = if is_scored { spare.min(spare_scored) } else { spare };
            match self.plan(run, rows, most.saturating_add(1)) {
                Ok(slots) if slots.is_empty() => {}
                Ok(slots) => {
                    spare -= slots.len() - 1;
                    spare_scored -= if is_scored { slots.len() - 1 } else { 0 };
                    let shares =
                        if run.is_on_device() { &mut on_device } else { &mut on_processor };
                    shares.push(Share { run, slots });
                }
                Err(error) => self.evacuate(run, &error),
            }
        }
        self.run_shares(&mut on_device);
        self.run_shares(&mut on_processor);
    }

    /// Takes `shares`, which are all on one backend, through the graph, or else moves them off it.
    pub(super) fn run_shares(&self, shares: &mut [Share]) {
        if !shares.is_empty()
            && let Err(error) = self.forward(shares)
        {
            shares.iter_mut().for_each(|share| self.evacuate(share.run, &error));
        }
    }

    /// Chooses at `most` so many slots that take `run` toward `rows`, and makes room for all that are known.
    fn plan(&self, run: &mut Run, rows: usize, most: usize) -> Result<Vec<Slot>, DeviceError> {
        let placed = self.place(run);
        // A run that a full device has just turned out must not go back there.
        let may_reuse = placed.rows == 0 && placed.device.is_some() == self.is_on_device();
        // Another run's rows come without their logits.
        if may_reuse && !run.scores(0) {
            self.reuse_prefix(run);
        }
        run.restore_given_rows(self.model().cache_layout())?;
        let first = run.cache_rows();
        let end = rows.min(run.next_given_row()).min(first + run.upcoming().count());
        let slot = |(position, token)| Slot { run: 0, position, token };
        let slots: Vec<_> = (first..end).zip(run.upcoming()).take(most).map(slot).collect();
        // A cache that grew batch by batch would be copied each time, and end up too large.
        if let Some(placed) = run.cache.as_mut().filter(|_| !slots.is_empty()) {
            placed.cache_mut()?.reserve(end)?;
        }
        Ok(slots)
    }

    /// No run changes if it fails.
    fn forward(&self, shares: &mut [Share]) -> Result<(), DeviceError> {
        let (mut slots, mut others, mut samplers) = (Vec::new(), Vec::new(), Vec::new());
        let scored = shares.iter().filter(|share| share.run.scoring.is_some());
        let copies = vec![OnceLock::new(); scored.map(|share| share.slots.len()).sum()];
        let mut copies = copies.iter();
        let histories: Vec<_> =
            shares.iter_mut().map(|share| share.run.history(self.model(), &share.slots)).collect();
        let revision = self.model().shape().revision;
        let steerings: Vec<_> = histories
            .iter()
            .map(|history| Steering::new(&history.as_ref()?.words, revision))
            .collect();
        for (index, share) in shares.iter().enumerate() {
            let steering = steerings[index].as_ref().zip(histories[index].as_ref());
            let mut steered = steering.into_iter().flat_map(|(steering, history)| {
                let contexts = history.contexts(steering, self.model().weights().spellings());
                contexts.into_iter().map(move |context| Steered { steering, context })
            });
            for slot in &share.slots {
                let is_new = slot.position >= share.run.position();
                let copy =
                    (is_new && share.run.scores(slot.position)).then(|| copies.next()).flatten();
                let sampler = match share.run.sampler(slot.position).filter(|_| is_new) {
                    Some(sampler) => {
                        let steered = steered.find(|it| it.context.output.len() == sampler.index);
                        Some(Sampler { steered, copy, ..sampler })
                    }
                    // A position of the prompt that is scored draws a token for nothing.
                    None => copy.map(|_| Sampler {
                        sampling: Sampling::GREEDY,
                        index: 0,
                        steered: None,
                        copy,
                    }),
                };
                let list = if sampler.is_some() { &mut slots } else { &mut others };
                list.push(Slot { run: index, ..*slot });
                samplers.extend(sampler);
            }
        }
        slots.append(&mut others);

        let device = shares[0].run.cache.as_ref().and_then(|placed| placed.device.clone());
        // Another run may have found that out since these were planned.
        if let Some(why) = device.as_ref().and(self.device_failure()) {
            return Err(DeviceError::Failed(why.to_owned()));
        }
        let placed = shares.iter_mut().filter_map(|share| share.run.cache.as_mut());
        let caches = &mut placed.map(|placed| placed.cache_mut()).collect::<Result<Vec<_>, _>>()?;
        let batch = Batch { caches, slots: &slots, samplers: &samplers };
        let samples = self.backend(device.as_ref()).forward(batch)?;
        shares.iter_mut().for_each(|share| share.run.positions_run += share.slots.len() as u64);

        for slot in &slots[samplers.len()..] {
            shares[slot.run].run.finish_position(slot.position, None);
        }
        for ((slot, sample), sampler) in slots.iter().zip(samples).zip(&samplers) {
            let run = &mut shares[slot.run].run;
            // After a wrong guess, or the end, the run's remaining slots were work for nothing.
            let is_next = run.position() == slot.position && !run.is_finished();
            if is_next && run.token(slot.position) == slot.token {
                run.finish_position(slot.position, run.sampler(slot.position).map(|_| sample));
                let token = run.token(slot.position + 1);
                if let Some((scoring, logits)) =
                    run.scoring.as_mut().zip(sampler.copy.and_then(OnceLock::get))
                {
                    scoring.scores.push(Score::new(logits, token, scoring.rivals));
                }
            }
        }
        Ok(())
    }
}
