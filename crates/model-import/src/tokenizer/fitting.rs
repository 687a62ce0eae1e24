//! Fitting a chat to its template, so that the prompt has all of it.
//!
//! Templates refuse some orders of roles, and leave some messages out in silence. One keeps only the last system
//! message, and another drops the text beside a call. So each prompt is [checked](super::tracing). A chat whose prompt
//! fails is rearranged, a little more each time, until one passes. If none does, the chat is refused.

use std::collections::BTreeSet;

use serde_json::json;
use tollgate_vm::Token;

use super::dividers::Dividers;
use super::escaping::unencodable;
use super::prefill::Layout;
use super::tracing::Traced;
use super::{CallFormat, Conversation, Json, Message, TextError, Tokenizer, rearranging};

/// What a chat becomes under a model's template.
#[derive(Debug)]
pub struct ChatPrompt {
    /// The prompt.
    pub tokens: Vec<Token>,
    /// How the model will write calls, if the chat speaks of tools.
    pub format: Option<CallFormat>,
    /// The prompt of the releases that checked nothing, if that was another. A retry may have bought it.
    pub unchecked: Option<Vec<Token>>,
    /// The same for the release that let a message have those marks of its template that are no control tokens.
    pub unescaped: Option<Vec<Token>>,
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
    /// Whether the defaults in tools' schemas are given as text. gpt-oss's template joins them to a string.
    has_defaults_as_text: bool,
}

impl Arrangement {
    /// A model calls best in its template's own format, so that is given up last.
    fn all() -> impl Iterator<Item = Self> {
        let own = CALL_STEPS.map(|call_steps| Self { call_steps, ..Self::default() });
        let as_text = Self { has_tools_as_text: true, ..Self::default() };
        own.into_iter().chain([as_text]).flat_map(Self::with_any_turns)
    }

    fn with_any_turns(self) -> impl Iterator<Item = Self> {
        (0..=TURN_STEPS.len()).map(move |end| Self { turn_steps: &TURN_STEPS[..end], ..self })
    }
}

impl Tokenizer {
    /// The prompt that has every message, call and tool of `chat`. An output that `is_constrained` can have no
    /// control token. If the template opens reasoning which that output could not close, the prompt closes it.
    pub fn fit(&self, chat: &Conversation, is_constrained: bool) -> Result<ChatPrompt, TextError> {
        let dividers = self.dividers()?;
        let mut prompt = Fitting { tokenizer: self, dividers, is_constrained }.prompt(chat)?;
        if !dividers.is_empty() && self.may_spell(chat, prompt.format.as_ref(), dividers)? {
            let unescaped =
                Fitting { tokenizer: self, dividers: &Dividers::default(), is_constrained };
            (prompt.unchecked, prompt.unescaped) = match unescaped.prompt(chat) {
                Ok(ChatPrompt { tokens, unchecked, .. }) => {
                    (Some(unchecked.unwrap_or_else(|| tokens.clone())), Some(tokens))
                }
                Err(error @ TextError::TemplateNotRun(_)) => return Err(error),
                Err(_) => (None, None),
            };
        }
        Ok(prompt)
    }

    /// Whether one of the `dividers` is in `chat`, or in the `format` of calls that may be written into its messages.
    fn may_spell(
        &self,
        chat: &Conversation,
        format: Option<&CallFormat>,
        dividers: &Dividers,
    ) -> Result<bool, TextError> {
        let spells = |text: &str, is_divider: &dyn Fn(Token) -> bool| {
            self.literals_in(text).any(|(_, token)| is_divider(token))
        };
        let is_written = format
            .is_some_and(|it| it.mark.is_none() && spells(&it.open, &|token| dividers.has(token)));
        let mut is_spelt = false;
        let mut chat = serde_json::to_value(chat).map_err(unencodable)?;
        dividers.edit_chat(&mut chat, &mut |text, is_divider| is_spelt |= spells(text, is_divider));
        Ok(is_written || is_spelt)
    }
}

/// One search for a chat's prompt.
struct Fitting<'a> {
    tokenizer: &'a Tokenizer,
    dividers: &'a Dividers,
    is_constrained: bool,
}

impl Fitting<'_> {
    fn prompt(&self, chat: &Conversation) -> Result<ChatPrompt, TextError> {
        let mut prompt = match self.first_whole(chat) {
            Err(fault @ TextError::TemplateFailed(_)) if chat.speaks_of_tools() => {
                self.despite(chat, fault)?
            }
            prompt => prompt?,
        };
        if !self.is_constrained {
            self.tokenizer.open_analysis(chat, &mut prompt.tokens)?;
        }
        Ok(prompt)
    }

    /// A prompt for a chat on whose tools or calls the template has failed with this `fault`.
    fn despite(&self, chat: &Conversation, fault: TextError) -> Result<ChatPrompt, TextError> {
        let meant = as_meant(chat);
        let traced = Traced::of(&meant);
        for tools in [
            Arrangement { has_defaults_as_text: true, ..Arrangement::default() },
            Arrangement { has_tools_as_text: true, ..Arrangement::default() },
        ] {
            match self.first_of(&meant, &traced, tools.with_any_turns(), None, None) {
                Err(
                    TextError::TemplateFailed(_) | TextError::Refused(_) | TextError::LeftOut(_),
                ) => {}
                prompt => return prompt,
            }
        }
        Err(fault)
    }

    /// The prompt of the first arrangement of which the template leaves nothing out.
    fn first_whole(&self, chat: &Conversation) -> Result<ChatPrompt, TextError> {
        let unchecked = self.first_taken(chat);
        let meant = as_meant(chat);
        let traced = Traced::of(&meant);
        let (fault, unchecked) = match unchecked {
            Ok((arrangement, prompt)) if meant == *chat => {
                match self.check(&traced, arrangement, &mut BTreeSet::new()) {
                    Ok(_)
                        if !(self.is_constrained && self.may_open_reasoning(&prompt.tokens)?) =>
                    {
                        return Ok(prompt);
                    }
                    Ok(_) => return self.finish(chat, arrangement, Some(prompt.tokens)),
                    Err(fault) => (Some(fault), Some(prompt.tokens)),
                }
            }
            Ok((_, prompt)) => (None, Some(prompt.tokens)),
            Err(refusal @ TextError::Refused(_)) => (Some(refusal), None),
            Err(other) => return Err(other),
        };
        self.first_of(&meant, &traced, Arrangement::all(), fault, unchecked)
    }

    /// The same among some `arrangements`. If none will do, it fails with the `first_fault` that has been met.
    fn first_of(
        &self,
        meant: &Conversation,
        traced: &Traced,
        arrangements: impl Iterator<Item = Arrangement>,
        mut first_fault: Option<TextError>,
        unchecked: Option<Vec<Token>>,
    ) -> Result<ChatPrompt, TextError> {
        let mut tried = BTreeSet::new();
        for arrangement in arrangements {
            match self.check(traced, arrangement, &mut tried) {
                Ok(true) => return self.finish(meant, arrangement, unchecked),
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
    fn first_taken(&self, chat: &Conversation) -> Result<(Arrangement, ChatPrompt), TextError> {
        let encode = |arrangement| {
            let (chat, format) = self.arrange(chat, arrangement)?;
            let tokens =
                self.tokenizer.encode_with_ending(&chat, self.dividers, &|_| String::new())?;
            Ok((arrangement, ChatPrompt { tokens, format, unchecked: None, unescaped: None }))
        };
        let is_refused = |encoded: &Result<_, _>| {
            matches!(encoded, Err(TextError::Refused(_) | TextError::TemplateFailed(_)))
        };
        let mut encoded = encode(Arrangement::default());
        if is_refused(&encoded)
            && chat.speaks_of_tools()
            && self.tokenizer.tool_support()?.needs_control_tokens()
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
        tried: &mut BTreeSet<[u8; 32]>,
    ) -> Result<bool, TextError> {
        let (chat, _) = self.arrange(&traced.chat, arrangement)?;
        let json = serde_json::to_vec(&chat).expect("a conversation is plain data");
        if !tried.insert(blake3::hash(&json).into()) {
            return Ok(false);
        }
        let (_, prompt) = Layout::choose(&|chat| self.tokenizer.render(chat), &chat)?;
        traced.find_all_in(&prompt).map(|()| true)
    }

    fn arrange(
        &self,
        chat: &Conversation,
        Arrangement { turn_steps, call_steps, has_tools_as_text, has_defaults_as_text }: Arrangement,
    ) -> Result<(Conversation, Option<CallFormat>), TextError> {
        let mut chat = chat.clone();
        turn_steps.iter().chain(call_steps).for_each(|step| step(&mut chat.messages));
        if !chat.speaks_of_tools() {
            return Ok((chat, None));
        }
        chat.tools.iter_mut().filter(|_| has_defaults_as_text).for_each(Json::spell_defaults);
        let support = self.tokenizer.tool_support()?;
        let (chat, format) = match has_tools_as_text {
            true => support.as_text(chat),
            false => support.adapt(chat, self.is_constrained),
        };
        Ok((chat, Some(format)))
    }

    fn finish(
        &self,
        chat: &Conversation,
        arrangement: Arrangement,
        unchecked: Option<Vec<Token>>,
    ) -> Result<ChatPrompt, TextError> {
        let (chat, format) = self.arrange(chat, arrangement)?;
        let ending = |prompt: &str| match self.is_constrained {
            true => self.end_of_reasoning(prompt, chat.is_answer_held),
            false => String::new(),
        };
        let tokens = self.tokenizer.encode_with_ending(&chat, self.dividers, &ending)?;
        Ok(ChatPrompt {
            unchecked: unchecked.filter(|it| *it != tokens),
            unescaped: None,
            tokens,
            format,
        })
    }

    fn may_open_reasoning(&self, prompt: &[Token]) -> Result<bool, TextError> {
        /// So many tokens hold a tag and the white space after it.
        const END_TOKENS: usize = 16;
        let end = self.tokenizer.spell_out(&prompt[prompt.len().saturating_sub(END_TOKENS)..])?;
        Ok(["<think>", "[THINK]"].iter().any(|tag| end.trim_end().ends_with(tag)))
    }

    /// What closes the reasoning that `prompt` has just opened, if a constrained output could not.
    fn end_of_reasoning(&self, prompt: &str, is_answer_held: bool) -> String {
        let is_control = |tag| {
            self.tokenizer.literals_in(tag).any(|(_, token)| self.tokenizer.is_control(token))
        };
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
