//! The steps by which a chat is [fitted](super::fitting) to its template. None loses any text, call or result.

use std::collections::BTreeMap;
use std::mem::take;

use super::Message;

/// The roles in which names tell several speakers apart. The assistant's are left out, since a model would copy a
/// name that is written before its own words.
pub(super) fn roles_with_speakers(messages: &[Message]) -> Vec<&'static str> {
    let has_speakers = |&role: &&str| {
        let of_role = messages.iter().filter(|message| message.role == role);
        let mut names = of_role.filter_map(|message| message.name.as_ref());
        names.next().is_some_and(|first| names.any(|name| name != first))
    };
    ["system", "user"].into_iter().filter(has_speakers).collect()
}

/// Writes each of several speakers' names before their words.
pub(super) fn name_speakers(messages: &mut Vec<Message>) {
    let roles = roles_with_speakers(messages);
    for message in messages {
        if let Some(name) = message.name.take_if(|_| roles.contains(&message.role.as_str())) {
            message.content.insert_str(0, &format!("{name}: "));
        }
    }
}

/// Leaves one system message, at the start.
pub(super) fn join_system_messages(messages: &mut Vec<Message>) {
    let all = Vec::from_iter(messages.extract_if(.., |message| message.role == "system"));
    let joined = all.into_iter().reduce(|mut first, next| {
        append(&mut first, next);
        first
    });
    messages.splice(..0, joined);
}

/// Makes one turn of those that a role has in a row. Each result stays a turn of its own.
pub(super) fn join_repeated_roles(messages: &mut Vec<Message>) {
    for next in take(messages) {
        match messages.last_mut() {
            Some(turn)
                if turn.role == next.role && turn.role != "tool" && turn.tool_calls.is_empty() =>
            {
                append(turn, next);
            }
            _ => messages.push(next),
        }
    }
}

/// Makes a leading system message the start of the user's first turn.
pub(super) fn give_system_message_to_user(messages: &mut Vec<Message>) {
    if let Some(first) = messages.first_mut().filter(|first| first.role == "system") {
        first.role = "user".to_owned();
        join_repeated_roles(messages);
    }
}

/// Gives each call a turn, and puts each result after its call.
pub(super) fn one_call_a_turn(messages: &mut Vec<Message>) {
    for exchange in take(messages).chunk_by(|_, next| next.role == "tool") {
        let mut turn = exchange[0].clone();
        let calls = take(&mut turn.tool_calls);
        let places = BTreeMap::from_iter(calls.iter().map(|call| call.id.clone()).zip(0..));
        let place = |result: &Message| places.get(result.tool_call_id.as_ref()?).copied();
        let mut placed = Vec::from_iter(calls.is_empty().then(|| (0, turn.clone())));
        for (place, call) in calls.into_iter().enumerate() {
            let words = std::mem::replace(&mut turn, Message::new("assistant", ""));
            placed.push((place, Message { tool_calls: vec![call], ..words }));
        }
        placed.extend(exchange[1..].iter().map(|it| (place(it).unwrap_or(usize::MAX), it.clone())));
        placed.sort_by_key(|&(place, _)| place);
        messages.extend(placed.into_iter().map(|(_, message)| message));
    }
}

/// Gives the text beside calls a turn of its own, before theirs.
pub(super) fn text_before_calls(messages: &mut Vec<Message>) {
    for mut turn in take(messages) {
        if !turn.tool_calls.is_empty() && !turn.content.trim().is_empty() {
            messages.push(Message::new("assistant", take(&mut turn.content)));
        }
        messages.push(turn);
    }
}

fn append(turn: &mut Message, mut next: Message) {
    for (text, more) in [(&mut turn.content, next.content), (&mut turn.reasoning, next.reasoning)] {
        if !text.is_empty() && !more.is_empty() {
            *text += "\n\n";
        }
        *text += &more;
    }
    turn.tool_calls.append(&mut next.tool_calls);
}

#[test]
fn a_turn_of_two_calls_can_be_written_as_two_turns_that_each_have_their_result() {
    let calls = |words, ids: &[&str]| {
        let call = |id: &&str| super::ToolCall {
            id: id.to_string(),
            name: "f".into(),
            arguments: serde_json::from_str("{}").unwrap(),
        };
        Message { tool_calls: ids.iter().map(call).collect(), ..Message::new("assistant", words) }
    };
    let result = |id: &str| Message { tool_call_id: Some(id.into()), ..Message::new("tool", id) };
    let user = || Message::new("user", "Go");
    let mut messages = vec![user(), calls("So", &["a", "b"]), result("b"), result("a"), user()];
    one_call_a_turn(&mut messages);
    assert_eq!(
        messages,
        [user(), calls("So", &["a"]), result("a"), calls("", &["b"]), result("b"), user()]
    );
}
