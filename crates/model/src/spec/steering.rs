//! What an order does to the logits before a token is drawn.
//!
//! An order's steering is words that follow its prompt: the [`Settings`], then a token and an activation
//! for each bias, then an [`Automaton`]. Zeros follow, and zeros ask for nothing. Any words have a meaning,
//! so nobody has to check them and no order can trap a run. With no words, neither node does anything.

use bytemuck::{Pod, Zeroable};
use tollgate_vm::{MAX_STOP_TOKENS, Token};

use super::automaton::{Automaton, DEAD, State};
use super::fixed::saturate_i32;
use super::revision::Revision;
use super::spellings::{DEPTH_SHIFT, MAX_SPELLING, Spellings, TOKEN_SHIFT};

/// The most biases that count.
pub const MAX_BIASES: usize = 300;

/// The logit of a token that must not be drawn. It is -65,536 as an activation, far below any sane model's.
pub const BANNED: i32 = -(1 << 30);
/// The logit of a stop token while the automaton does not accept. It is drawn only if all other tokens are
/// banned, so a dead end ends the output. Up to a temperature of 500, no weight reaches across either gap.
pub const LAST_RESORT: i32 = BANNED + (1 << 28);

/// The first words of an order's steering. A zero turns its setting off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Settings {
    /// For a token of the prompt or the output, what divides a positive logit and multiplies a negative
    /// one, times 65,536.
    pub repetition_q16: u32,
    /// An activation that is taken from the logit of a token of the output.
    pub presence: i32,
    /// The same, for each time that the token is there.
    pub frequency: i32,
    /// Only so many of the likeliest tokens are kept, and those tied with the last.
    pub top_k: u32,
    /// Only tokens whose logits are less than this behind the best are kept. It is how `min_p` is said.
    pub reach: u32,
    /// How many biases follow.
    pub biases: u32,
    /// Whether an automaton follows those.
    pub is_constrained: u32,
}

/// An order's steering, read from its words.
#[derive(Clone, Debug)]
pub struct Steering<'a> {
    settings: Settings,
    biases: &'a [u32],
    automaton: Option<Automaton<'a>>,
}

/// All that a position's steering depends on, besides its words and the logits.
#[derive(Clone, Copy, Debug)]
pub struct Context<'a> {
    /// The model's.
    pub spellings: Spellings<'a>,
    /// The prompt's tokens.
    pub prompt: &'a [Token],
    /// The tokens sampled so far.
    pub output: &'a [Token],
    /// The task's stop tokens.
    pub stop: &'a [Token],
    /// The automaton's state after `output`.
    pub state: State,
}

impl<'a> Steering<'a> {
    /// The steering that `words` are to a model of this `revision`, unless there are none.
    pub fn new(words: &'a [u32], revision: Revision) -> Option<Self> {
        if words.is_empty() {
            return None;
        }
        let split = |words: &'a [u32], at: usize| words.split_at(at.min(words.len()));
        let (given, rest) = split(words, size_of::<Settings>() / size_of::<u32>());
        let mut settings = Settings::zeroed();
        bytemuck::bytes_of_mut(&mut settings)[..size_of_val(given)]
            .copy_from_slice(bytemuck::cast_slice(given));
        let (biases, rest) = split(rest, 2 * MAX_BIASES.min(settings.biases as usize));
        let automaton = (settings.is_constrained != 0).then(|| Automaton::new(rest, revision));
        Some(Self { settings, biases, automaton })
    }

    /// The words that say so. The counts in `settings` are filled in.
    pub fn encode(settings: Settings, biases: &[(Token, i32)], automaton: &[u32]) -> Vec<u32> {
        let is_constrained = u32::from(!automaton.is_empty());
        let settings = Settings { biases: biases.len() as u32, is_constrained, ..settings };
        let mut words = bytemuck::cast_slice(&[settings]).to_vec();
        words.extend(biases.iter().flat_map(|&(token, bias)| [token, bias.cast_unsigned()]));
        words.extend(automaton);
        words.truncate(words.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1));
        words
    }

    /// What the output must fit, if anything.
    pub fn automaton(&self) -> Option<&Automaton<'a>> {
        self.automaton.as_ref()
    }

    /// The state that `tokens` lead to. Without an automaton it never changes.
    pub fn advance(&self, spellings: Spellings, state: State, tokens: &[Token]) -> State {
        let Some(automaton) = &self.automaton else { return state };
        tokens.iter().fold(state, |state, &token| automaton.read(state, spellings.of(token)))
    }

    /// Applies the biases, the penalties and the automaton, in that order.
    pub fn steer(&self, context: &Context, logits: &mut [i32]) {
        let last = logits.len() - 1;
        let place = |token: Token| (token as usize).min(last);
        for bias in self.biases.chunks(2) {
            let logit = &mut logits[place(bias[0])];
            *logit = logit.saturating_add(bias.get(1).map_or(0, |&it| it.cast_signed()));
        }

        self.penalise(context, logits);
        if let Some(automaton) = &self.automaton {
            let allowed = allowed(automaton, context);
            let stop = &context.stop[..context.stop.len().min(MAX_STOP_TOKENS)];
            let may_stop = automaton.accepts(context.state);
            let of_stop = |&token| if may_stop { logits[place(token)] } else { LAST_RESORT };
            let stop_logits: Vec<_> = stop.iter().map(of_stop).collect();
            for (logit, &is_allowed) in logits.iter_mut().zip(&allowed[1..]) {
                *logit = if is_allowed { *logit } else { BANNED };
            }
            stop.iter().zip(stop_logits).for_each(|(&token, logit)| logits[place(token)] = logit);
        }
    }

    fn penalise(&self, context: &Context, logits: &mut [i32]) {
        let Settings { repetition_q16, presence, frequency, .. } = self.settings;
        if (repetition_q16, presence, frequency) == (0, 0, 0) {
            return;
        }
        let last = logits.len() - 1;
        let place = |token: Token| (token as usize).min(last);
        // Each token's count in the output, doubled, and one more if it is in the prompt.
        let mut marks = vec![0_u32; logits.len()];
        context.prompt.iter().for_each(|&token| marks[place(token)] = 1);
        context.output.iter().for_each(|&token| marks[place(token)] += 2);
        for &token in context.prompt.iter().chain(context.output) {
            let (mark, logit) =
                (std::mem::take(&mut marks[place(token)]), &mut logits[place(token)]);
            if mark != 0 {
                *logit = self.penalised(*logit, mark / 2);
            }
        }
    }

    fn penalised(&self, logit: i32, count: u32) -> i32 {
        let Settings { repetition_q16, presence, frequency, .. } = self.settings;
        let logit = match (i64::from(logit), i64::from(repetition_q16)) {
            (logit, 0) => logit,
            (logit @ 0.., factor) => (logit << 16) / factor,
            (logit, factor) => (logit * factor) >> 16,
        };
        let count = i64::from(count);
        saturate_i32(logit - count * i64::from(frequency) - count.min(1) * i64::from(presence))
    }

    /// Bans the tokens that `top_k` and `reach` leave out.
    pub fn truncate(&self, logits: &mut [i32]) {
        let Settings { top_k, reach, .. } = self.settings;
        if (top_k, reach) == (0, 0) {
            return;
        }
        let best = logits.iter().fold(i32::MIN, |best, &logit| best.max(logit));
        let behind = |logit: i32| best.abs_diff(logit);
        let mut limit = reach.wrapping_sub(1);
        if (1..logits.len()).contains(&(top_k as usize)) {
            let mut distances: Vec<_> = logits.iter().map(|&logit| behind(logit)).collect();
            limit = limit.min(*distances.select_nth_unstable(top_k as usize - 1).1);
        }
        for logit in logits {
            *logit = if behind(*logit) > limit { BANNED } else { *logit };
        }
    }
}

/// At each token plus one, whether its bytes keep the automaton alive.
fn allowed(automaton: &Automaton, Context { spellings, state, .. }: &Context) -> Vec<bool> {
    let mut allowed = vec![false; spellings.by_token.len() + 1];
    // The state after each byte on the way to the current entry.
    let mut states = [*state; MAX_SPELLING + 2];
    // Zeros fill the trie's room, and change no token's mark. An entry before them may be zero too.
    let len = spellings.trie.iter().rposition(|&entry| entry != 0).map_or(0, |last| last + 1);
    for &entry in &spellings.trie[..len] {
        let depth = (entry % (1 << TOKEN_SHIFT)) as usize >> DEPTH_SHIFT;
        let next = match states[depth] {
            DEAD => DEAD,
            state => automaton.step(state, entry as u8),
        };
        states[depth + 1] = next;
        allowed[(entry >> TOKEN_SHIFT) as usize] = next != DEAD;
    }
    allowed
}
