//! Keeping an answer that calls no tool from beginning as a call does.
//!
//! Where calls are bare JSON, a call may fit the schema of such an answer, whatever its arguments are. The gateway
//! would still read it as a call. So that schema loses the texts that begin with a call's lead.

use std::collections::{BTreeMap, BTreeSet};

use crate::error::{Deadline, Error};
use crate::nfa::{Nfa, State};

/// What is still to come of each lead that a text may yet begin with.
type Rests<'a> = BTreeSet<&'a [u8]>;

/// What `start` takes, but for those texts. Its junctions must all have been linked.
pub fn unlike_calls(
    nfa: &mut Nfa,
    leads: &[String],
    deadline: Deadline,
    start: State,
) -> Result<State, Error> {
    let leads = Rests::from_iter(leads.iter().map(String::as_bytes));
    let states = nfa.options_of(vec![start]);
    let mut firsts = states.iter().filter_map(|&state| nfa.transition(state)).flat_map(|it| it.0);
    if firsts.all(|byte| step(&leads, byte).is_empty()) {
        return Ok(start);
    }

    let first = nfa.junction()?;
    let mut junctions = BTreeMap::new();
    let mut unlinked = vec![(first, states, leads)];
    while let Some((junction, states, rests)) = unlinked.pop() {
        let stepped = Vec::from_iter((0..=u8::MAX).map(|byte| step(&rests, byte)));
        let leaves_leads = |&byte: &u8| stepped[usize::from(byte)].is_empty();
        let mut nexts = BTreeMap::<u8, Vec<State>>::new();
        for state in states {
            deadline.check()?;
            let Some((range, next)) = nfa.transition(state) else {
                nfa.link(junction, state)?;
                continue;
            };
            for run in Vec::from_iter(range).chunk_by(|a, b| leaves_leads(a) && leaves_leads(b)) {
                if leaves_leads(&run[0]) {
                    let free = nfa.byte(run[0]..=run[run.len() - 1], next)?;
                    nfa.link(junction, free)?;
                } else {
                    nexts.entry(run[0]).or_default().push(next);
                }
            }
        }
        for (byte, nexts) in nexts {
            let rests = &stepped[usize::from(byte)];
            if rests.iter().any(|rest| rest.is_empty()) {
                continue;
            }
            let place = (nfa.options_of(nexts), rests.clone());
            if !junctions.contains_key(&place) {
                let next = nfa.junction()?;
                junctions.insert(place.clone(), next);
                unlinked.push((next, place.0.clone(), place.1.clone()));
            }
            let option = nfa.byte(byte..=byte, junctions[&place])?;
            nfa.link(junction, option)?;
        }
    }
    Ok(first)
}

fn step<'a>(rests: &Rests<'a>, byte: u8) -> Rests<'a> {
    rests.iter().filter_map(|rest| rest.strip_prefix(&[byte])).collect()
}
