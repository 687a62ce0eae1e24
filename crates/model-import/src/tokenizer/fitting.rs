//! Fitting a chat to its template, so that the prompt has all of it.
//!
//! Templates refuse some orders of roles, and leave some messages out in silence. One keeps only the last system
//! message, and another drops the text beside a call. So each prompt is [checked](super::tracing). A chat whose prompt
//! fails is rearranged, a little more each time, until one passes. If none does, the chat is refused.

use std::collections::BTreeSet;

use serde_json::json;
use tollgate_vm::Token;

use super::prefill::Layout;
use super::tracing::Traced;
use super::{CallFormat, Conversation, Message, TextError, Tokenizer, rearranging};

/// What a chat becomes under a model's template.
#[derive(Debug)]
pub struct ChatPrompt {
    /// The prompt.
    pub tokens: Vec<Token>,
    /// How the model will write calls, if the chat speaks of tools.
    pub format: Option<CallFormat>,
    /// The prompt of the releases that checked nothing, if that was another. A retry may have bought it.
    pub unchecked: Option<Vec<Token>>,
}

type Step = fn(&mut Vec<Message>);

/// The ways to arrange a chat's turns, the slightest first. Each takes the steps of those before it.
const TURN_STEPS: [Step; 4] = [
    rearranging::name_speakers,
    rearranging::join_system_messages,
    rearranging::join_repeated_roles,
    rearranging::give_system_message_to_user,
];
const ONE_CALL_A_TURN: &[Step] = &[rearranging::one_call_a_turn];
/// The ways to arrange calls in the template's own format.
const CALL_STEPS: [&[Step]; 4] = [
    &[],
    ONE_CALL_A_TURN,
    &[rearranging::text_before_calls],
    &[rearranging::one_call_a_turn, rearranging::text_before_calls],
];

/// One way to give a chat to its template.
#[derive(Clone, Copy, Default)]
struct Arrangement {
    turn_steps: &'static [Step],
    call_steps: &'static [Step],
    /// Whether tools, calls and results are written into ordinary messages, though the template has a place for them.
    has_tools_as_text: bool,
}

impl Arrangement {
    /// A model calls best in its template's own format, so that is given up last.
    fn all() -> impl Iterator<Item = Self> {
        let own = CALL_STEPS.map(|call_steps| Self { call_steps, ..Self::default() });
        let as_text = Self { has_tools_as_text: true, ..Self::default() };
        own.into_iter().chain([as_text]).flat_map(|calls| {
            (0..=TURN_STEPS.len()).map(move |end| Self { turn_steps: &TURN_STEPS[..end], ..calls })
        })
    }
}

impl Tokenizer {
    /// The prompt that has every message, call and tool of `chat`. An output that `is_constrained` can have no
    /// control token. If the template opens reasoning which that output could not close, the prompt closes it.
    pub fn fit(&self, chat: &Conversation, is_constrained: bool) -> Result<ChatPrompt, TextError> {
        let mut prompt = self.first_whole(chat, is_constrained)?;
        if !is_constrained {
            self.open_analysis(chat, &mut prompt.tokens)?;
        }
        Ok(prompt)
    }

    /// The prompt of the first arrangement of which the template leaves nothing out.
    fn first_whole(
        &self,
        chat: &Conversation,
        is_constrained: bool,
    ) -> Result<ChatPrompt, TextError> {
        let unchecked = self.first_taken(chat, is_constrained);
        let meant = as_meant(chat);
        let traced = Traced::of(&meant);
        let (fault, unchecked) = match unchecked {
            Ok((arrangement, prompt)) if meant == *chat => {
                match self.check(&traced, arrangement, is_constrained, &mut BTreeSet::new()) {
                    Ok(_) if !(is_constrained && self.may_open_reasoning(&prompt.tokens)?) => {
                        return Ok(prompt);
                    }
                    Ok(_) => return self.finish(chat, arrangement, true, Some(prompt.tokens)),
                    Err(fault) => (Some(fault), Some(prompt.tokens)),
                }
            }
            Ok((_, prompt)) => (None, Some(prompt.tokens)),
            Err(refusal @ TextError::Refused(_)) => (Some(refusal), None),
            Err(other) => return Err(other),
        };
        let mut first_fault = fault;
        let mut tried = BTreeSet::new();
        for arrangement in Arrangement::all() {
            match self.check(&traced, arrangement, is_constrained, &mut tried) {
                Ok(true) => return self.finish(&meant, arrangement, is_constrained, unchecked),
                Ok(false) => {}
                Err(fault @ (TextError::Refused(_) | TextError::LeftOut(_))) => {
                    first_fault.get_or_insert(fault);
                }
                // A template that has run out of time would do so on every arrangement.
                Err(other) => return Err(other),
            }
        }
        Err(first_fault.expect("the first arrangement is always tried"))
    }

    /// The first prompt that the template gives, whatever that leaves out. Its chat is as it came, or has other calls.
    fn first_taken(
        &self,
        chat: &Conversation,
        is_constrained: bool,
    ) -> Result<(Arrangement, ChatPrompt), TextError> {
        let encode = |arrangement| {
            let (chat, format) = self.arrange(chat, arrangement, is_constrained)?;
            let tokens = self.encode_conversation(&chat)?;
            Ok((arrangement, ChatPrompt { tokens, format, unchecked: None }))
        };
        let is_refused = |encoded: &Result<_, _>| {
            matches!(encoded, Err(TextError::Refused(_) | TextError::TemplateFailed(_)))
        };
        let mut encoded = encode(Arrangement::default());
        if is_refused(&encoded)
            && chat.speaks_of_tools()
            && self.tool_support()?.needs_control_tokens()
        {
            encoded = encode(Arrangement { has_tools_as_text: true, ..Arrangement::default() });
        }
        if is_refused(&encoded) && chat.messages.iter().any(|it| it.tool_calls.len() > 1) {
            encoded = encode(Arrangement { call_steps: ONE_CALL_A_TURN, ..Arrangement::default() });
        }
        encoded
    }

    /// Fails unless the template writes all of the chat in this `arrangement`. Gives false, and runs no template, if
    /// that comes to a chat that has been `tried`.
    fn check(
        &self,
        traced: &Traced,
        arrangement: Arrangement,
        is_constrained: bool,
        tried: &mut BTreeSet<[u8; 32]>,
    ) -> Result<bool, TextError> {
        let (chat, _) = self.arrange(&traced.chat, arrangement, is_constrained)?;
        let json = serde_json::to_vec(&chat).expect("a conversation is plain data");
        if !tried.insert(blake3::hash(&json).into()) {
            return Ok(false);
        }
        let (_, prompt) = Layout::choose(&|chat| self.render(chat), &chat)?;
        traced.find_all_in(&prompt).map(|()| true)
    }

    fn arrange(
        &self,
        chat: &Conversation,
        Arrangement { turn_steps, call_steps, has_tools_as_text }: Arrangement,
        is_constrained: bool,
    ) -> Result<(Conversation, Option<CallFormat>), TextError> {
        let mut chat = chat.clone();
        turn_steps.iter().chain(call_steps).for_each(|step| step(&mut chat.messages));
        if !chat.speaks_of_tools() {
            return Ok((chat, None));
        }
        let support = self.tool_support()?;
        let (chat, format) = match has_tools_as_text {
            true => support.as_text(chat),
            false => support.adapt(chat, is_constrained),
        };
        Ok((chat, Some(format)))
    }

    fn finish(
        &self,
        chat: &Conversation,
        arrangement: Arrangement,
        is_constrained: bool,
        unchecked: Option<Vec<Token>>,
    ) -> Result<ChatPrompt, TextError> {
        let (chat, format) = self.arrange(chat, arrangement, is_constrained)?;
        let ending = |prompt: &str| match is_constrained {
            true => self.end_of_reasoning(prompt, chat.is_answer_held),
            false => String::new(),
        };
        let tokens = self.encode_with_ending(&chat, &ending)?;
        Ok(ChatPrompt { unchecked: unchecked.filter(|it| *it != tokens), tokens, format })
    }

    fn may_open_reasoning(&self, prompt: &[Token]) -> Result<bool, TextError> {
        /// So many tokens hold a tag and the white space after it.
        const END_TOKENS: usize = 16;
        let end = self.spell_out(&prompt[prompt.len().saturating_sub(END_TOKENS)..])?;
        Ok(["<think>", "[THINK]"].iter().any(|tag| end.trim_end().ends_with(tag)))
    }

    /// What closes the reasoning that `prompt` has just opened, if a constrained output could not.
    fn end_of_reasoning(&self, prompt: &str, is_answer_held: bool) -> String {
        let is_control = |tag| self.control_tokens_in(tag).next().is_some();
        let bare = prompt.trim_end();
        let close = if bare.ends_with("<think>") && (is_answer_held || is_control("</think>")) {
            "</think>"
        } else if bare.ends_with("[THINK]") && is_control("[THINK]") {
            "[/THINK]"
        } else {
            return String::new();
        };
        // Templates that put a line break after the tag write empty reasoning so.
        if prompt.ends_with('\n') { format!("\n{close}\n\n") } else { close.to_owned() }
    }
}

/// `chat` with what no template knows of: cleared messages are gone, and examples are in their tools' descriptions.
fn as_meant(chat: &Conversation) -> Conversation {
    let mut chat = chat.clone();
    chat.messages.retain(|message| !message.is_cleared);
    for tool in &mut chat.tools {
        let name = json!(tool)["function"]["name"].take();
        if let Some(examples) = name.as_str().and_then(|name| chat.examples.get(name)) {
            tool.add_to_description(&format!("\n\nExamples of its input: {examples}"));
        }
    }
    chat
}
