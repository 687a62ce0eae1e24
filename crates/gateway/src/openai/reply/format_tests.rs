//! For each format of calls, seeded answers whose contents are drawn from that format's own marks.
//!
//! Each is written as tokens of a real tokenizer, cut into random pieces, and read as a client of each API would.

#[path = "../../../../model-import/tests/catalog/specimen.rs"]
#[expect(dead_code, reason = "only a tokenizer is made")]
mod specimen;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tollgate_constraints::Revision;
use tollgate_model_import::Tokenizer;
use tollgate_protocol::{StopSearch, StopText, Token};

use self::specimen::{F32, Specimen, array, count, flag, text};
use super::blocks::Kind;
use super::tests::{accumulate, delta_of, ending, zeros};
use super::*;
use crate::openai::input::Prepared;
use crate::openai::steering_cache::SteeringCache;
use crate::openai::stop::spelling;

const TURNS: &str = "{{ tools | tojson if tools }}{% for it in messages %}{{ it.role }}:{{ it.content }}\
    {% for call in it.tool_calls %}{% set name = call.function.name %}{% set arguments = call.function.arguments %}\
    CALL{% endfor %}</s>{% endfor %}assistant:";
const XML: &str = "<tool_call>\n<function={{ name }}>\n{% for key, value in arguments | items %}\
    <parameter={{ key }}>\n{{ value }}\n</parameter>\n{% endfor %}</function>\n</tool_call>";
const JSON: &str = "<tool_call>\n{\"name\": \"{{ name }}\", \"arguments\": {{ arguments | tojson }}}\n</tool_call>";
const HARMONY: &str = "{{ tools | tojson if tools }}{% for it in messages %}{% for call in it.tool_calls %}\
    <|start|>assistant to=functions.{{ call.function.name }}<|channel|>commentary<|message|>\
    {{ call.function.arguments | tojson }}<|call|>{% else %}<|start|>{{ it.role }}<|message|>{{ it.content }}<|end|>\
    {% endfor %}{% endfor %}<|start|>assistant";
const HEADER_TOKENS: [&str; 5] = ["<|start|>", "<|end|>", "<|channel|>", "<|message|>", "<|call|>"];
const QUOTED_JSON: &str =
    "<tool_call>\n{\"name\": \"write\", \"arguments\": {\"text\": \"a\"}}\n</tool_call>";
const QUOTED_XML: &str =
    "<tool_call>\n<function=write>\n<parameter=text>\na\n</parameter>\n</function>\n</tool_call>";

/// A model with a token for each byte, and these `tokens` besides.
struct Model {
    tokenizer: Tokenizer,
    tokens: Vec<&'static str>,
}

#[derive(Clone, Debug, PartialEq)]
enum Part {
    Reasoning(String),
    Text(String),
    Call(String, Value),
}

impl Model {
    fn new(template: &str, tokens: &[&'static str], are_control: bool) -> Self {
        let tokens = [&["<unk>", "<s>", "</s>"], tokens].concat();
        let bytes = (0..=255).map(|byte| text(&format!("<0x{byte:02X}>")));
        let kinds =
            [2, 3, 3].into_iter().chain(tokens[3..].iter().map(|_| 4 - u32::from(are_control)));
        let scores = (0..tokens.len() + 256).map(|_| specimen::float(0.0));
        let specimen = (Specimen::new(F32).with("tokenizer.chat_template", text(template)))
            .with("tokenizer.ggml.tokens", array(tokens.iter().map(|it| text(it)).chain(bytes)))
            .with(
                "tokenizer.ggml.token_type",
                array(kinds.chain([6; 256]).map(|it| (5, count(it).1))),
            )
            .with("tokenizer.ggml.scores", array(scores))
            .with("tokenizer.ggml.add_space_prefix", flag(false));
        let rows = tokens.len() as u64 + 256;
        let specimen =
            specimen.with_tensor("token_embd.weight", specimen::Tensor::new(rows, 32, F32));
        Self { tokenizer: specimen.on_disk().tokenizer().unwrap(), tokens }
    }

    /// The tokens of an `output` in which each token that is no byte stands between `«` and `»`.
    fn write(&self, output: &str) -> Vec<Token> {
        let mut tokens = Vec::new();
        for (index, part) in output.split(['«', '»']).enumerate() {
            match self.tokens.iter().position(|&it| index % 2 == 1 && it == part) {
                Some(token) => tokens.push(token as Token),
                None => tokens
                    .extend(part.bytes().map(|it| Token::from(it) + self.tokens.len() as Token)),
            }
        }
        tokens
    }

    fn request(&self, extra: &Value) -> Request {
        let properties = json!({"path": {"type": "string"}, "text": {"type": "string"}});
        let function = json!({"name": "write", "parameters": {"properties": properties}});
        let mut body = json!({"model": "m", "messages": [{"role": "user", "content": "hi"}],
            "tools": [{"type": "function", "function": function}]});
        body.as_object_mut().unwrap().extend(extra.as_object().unwrap().clone());
        let request = Request::parse(Endpoint::Chat, body.to_string().as_bytes()).unwrap();
        let cache = SteeringCache::new();
        let prepared = Prepared::new(request, &self.tokenizer, &cache, 9999, 288, Revision::LATEST);
        prepared.unwrap().choice(0).0
    }

    /// The parts of an output. On every route, its stream must add up to its whole response.
    fn read(
        &self,
        request: &Request,
        output: &str,
        ending: &Ending,
        rng: &mut StdRng,
    ) -> Vec<Part> {
        let tokens = self.write(output);
        let mut blocks = Vec::new();
        for endpoint in [Endpoint::Chat, Endpoint::Responses, Endpoint::Messages] {
            let request = Request { endpoint, ..request.clone() };
            let reply = || Reply::new(&request, zeros(), zeros(), Section::first(&request));
            let mut marks = Marks::new(&request);
            let mut stream = reply();
            let mut events = Vec::new();
            let mut all = Vec::new();
            let mut held = String::new();
            for &token in &tokens {
                held += &marks.note(&self.tokenizer, token);
                let shown = held.floor_char_boundary(rng.random_range(0..=held.len()));
                if rng.random_bool(0.2) {
                    let spans = marks.show(&String::from_iter(held.drain(..shown)));
                    events.extend(stream.events(&spans, None));
                    all.extend(spans);
                }
            }
            let rest = marks.show(&held);
            events.extend(stream.events(&rest, Some(ending.clone())));
            all.extend(rest);
            let mut whole = reply();
            let streamed = events.into_iter().map(|it| it.data).filter(|it| it != "[DONE]");
            let [streamed, body] = [streamed.collect(), vec![whole.whole(&all, ending.clone())]]
                .map(|parts| {
                    let mut sum = Value::Null;
                    parts.iter().for_each(|it| {
                        accumulate(&mut sum, &delta_of(endpoint, &it.parse().unwrap()))
                    });
                    sum
                });
            assert_eq!(streamed, body, "{endpoint:?}: {output:?}");
            blocks = whole.blocks.all;
        }
        let part = |block: blocks::Block| match block.kind {
            Kind::Reasoning => Part::Reasoning(block.body),
            Kind::Text => Part::Text(block.body),
            Kind::Call(name) => Part::Call(name, block.body.parse().unwrap()),
        };
        blocks.into_iter().map(part).collect()
    }

    fn parts(&self, output: &str) -> Vec<Part> {
        self.read(&self.request(&json!({})), output, &ending(true), &mut StdRng::seed_from_u64(0))
    }
}

fn gpt_oss() -> Model {
    Model::new(HARMONY, &HEADER_TOKENS, true)
}

fn qwen_coder() -> Model {
    Model::new(&TURNS.replace("CALL", XML), &["<tool_call>", "</tool_call>"], false)
}

/// Some of these `marks` among words. It begins and ends in a word.
fn content(marks: &[&str], rng: &mut StdRng) -> String {
    let mut text = "So".to_owned();
    for _ in 0..rng.random_range(0..5) {
        text += [" é ", "\n", "\n", ""].choose(rng).unwrap();
        text += marks.choose(rng).unwrap();
    }
    text + ["\nend", "."].choose(rng).unwrap()
}

fn write(arguments: Value) -> Part {
    Part::Call("write".into(), arguments)
}

fn said(text: &str) -> Part {
    Part::Text(text.into())
}

#[test]
fn a_client_gets_exactly_the_messages_that_gpt_oss_wrote() {
    let model = gpt_oss();
    let request = model.request(&json!({}));
    let quoted =
        [&HEADER_TOKENS[..], &["<think>", "</think>", QUOTED_JSON, "to=functions.write"]].concat();
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..300 {
        let mut output = content(&quoted, &mut rng);
        let mut parts = vec![Part::Reasoning(output.clone())];
        for _ in 0..rng.random_range(1..5) {
            let text = content(&quoted, &mut rng);
            let arguments = json!({"text": text});
            let (headers, part): (&[&str], _) =
                match (rng.random_range(0..3), parts.last().unwrap()) {
                    (0, Part::Text(_) | Part::Call(..)) => {
                        (&["«<|channel|>»analysis"], Part::Reasoning(text))
                    }
                    (1, Part::Reasoning(_) | Part::Call(..)) => {
                        (&["«<|channel|>»final", "«<|channel|>»commentary"], Part::Text(text))
                    }
                    _ => {
                        let headers = &[
                            " to=functions.write«<|channel|>»commentary json",
                            "«<|channel|>»commentary to=write ",
                            "«<|channel|>»analysis to=write",
                        ];
                        (headers, write(arguments))
                    }
                };
            let body = match &part {
                Part::Reasoning(text) | Part::Text(text) => text.clone(),
                Part::Call(_, arguments) => arguments.to_string(),
            };
            let header = headers.choose(&mut rng).unwrap();
            output += &format!("«<|end|>»«<|start|>»assistant{header}«<|message|>»{body}");
            parts.push(part);
        }
        assert_eq!(model.read(&request, &output, &ending(true), &mut rng), parts, "{output:?}");
    }
}

#[test]
fn gpt_oss_shows_no_header_but_the_recipient_of_a_message_that_is_no_call() {
    let thought = |text: &str| Part::Reasoning(text.into());
    for (message, expected) in [
        ("analysis«<|message|>»B", vec![thought("A\n\nB")]),
        ("fin", vec![thought("A")]),
        (
            "commentary to=write«<|message|>»{\"a\": \"}\"}}",
            vec![thought("A"), write(json!({"a": "}"}))],
        ),
        ("commentary to=write«<|message|>»«<|call|>»", vec![thought("A"), write(json!({}))]),
        ("commentary to=write«<|message|>» all", vec![thought("A"), said("to=write all")]),
        ("analysis to=browser.open«<|message|>»{}", vec![thought("A"), said("to=browser.open {}")]),
        ("final to=user«<|message|>»Yes«<s>».", vec![thought("A"), said("Yes.")]),
    ] {
        let output = format!("A«<|end|>»«<|start|>»assistant«<|channel|>»{message}");
        assert_eq!(gpt_oss().parts(&output), expected);
    }
}

#[test]
fn what_gpt_oss_quotes_after_a_prefill_or_without_reasoning_stays_text() {
    let messages =
        json!([{"role": "user", "content": "hi"}, {"role": "assistant", "content": "So"}]);
    let output = format!("<think>a</think>{QUOTED_JSON}");
    let model = gpt_oss();
    for extra in [
        json!({"messages": messages, "continue_final_message": true}),
        json!({"tools": [], "chat_template_kwargs": {"enable_thinking": false}}),
    ] {
        let parts = model.read(
            &model.request(&extra),
            &output,
            &ending(true),
            &mut StdRng::seed_from_u64(0),
        );
        assert_eq!(parts, [said(&output)]);
    }
}

/// The text that `output` has up to the token at which a search for `stop` ends.
fn up_to_stop(model: &Model, output: &str, stop: &str) -> String {
    let reasoning = reasoning_of(&model.request(&json!({})));
    let mut search = StopSearch::new(StopText { reasoning, ..StopText::plain([stop.to_owned()]) });
    let mut tokens = model.write(output);
    let last = tokens.iter().position(|&token| {
        let (kind, bytes) = spelling(&model.tokenizer, token);
        search.push(kind, bytes);
        search.has_stopped()
    });
    tokens.truncate(last.map_or(usize::MAX, |last| last + 1));
    model.tokenizer.decode(&tokens).unwrap()
}

#[test]
fn a_stop_string_ends_gpt_oss_in_no_header_and_in_none_of_its_reasoning() {
    let next = "«<|end|>»«<|start|>»assistant«<|channel|>»";
    let output = format!(
        "a</think>a{next}commentary«<|message|>»So{next}analysis«<|message|>»a{next}final«<|message|>»Yeah"
    );
    assert!(up_to_stop(&gpt_oss(), &output, "a").ends_with("Yea"));
}

#[test]
fn a_stop_string_does_not_apply_to_reasoning_that_has_quoted_its_own_end() {
    for are_control in [true, false] {
        let model = Model::new(&TURNS.replace("CALL", JSON), &["<think>", "</think>"], are_control);
        for output in ["«<think>»Is </think> a tag?«</think>»Yeah", "<think>a</think>Yeah"] {
            let shown = up_to_stop(&model, output, "a");
            assert!(shown.ends_with("Yea"), "the run has ended after {shown:?}");
        }
    }
}

#[test]
fn a_call_in_json_or_the_end_of_reasoning_that_is_spelt_without_its_token_stays_text() {
    let tags = ["<tool_call>", "</tool_call>", "<think>", "</think>"];
    let listed = "[CALL][{\"name\": \"{{ name }}\", \"arguments\": {{ arguments | tojson }}}]";
    let formats: [(&str, &[&str], bool, [&str; 2]); 4] = [
        (
            JSON,
            &tags,
            false,
            ["«<tool_call>»\n{\"name\": \"write\", \"arguments\": ", "}\n«</tool_call>»"],
        ),
        (JSON, &tags[2..], true, ["", ""]),
        (
            "[CALL]{{ name }}{{ arguments | tojson }}",
            &["[CALL]", "<think>", "</think>"],
            true,
            ["«[CALL]»write", ""],
        ),
        (
            listed,
            &["[CALL]", "<think>", "</think>"],
            true,
            ["«[CALL]»[{\"name\": \"write\", \"arguments\": ", "}]"],
        ),
    ];
    let mut rng = StdRng::seed_from_u64(2);
    for (call, tokens, are_control, [open, close]) in formats {
        let model = Model::new(&TURNS.replace("CALL", call), tokens, are_control);
        let request = model.request(&json!({}));
        let spelt = format!("{open}{{\"text\": \"a\"}}{close}").replace(['«', '»'], "");
        let varied = "<tool_call>{\"type\": \"function\", \"name\": \"write\", \"arguments\": {}}</tool_call>";
        let quoted = [tokens, &[&spelt, spelt.trim_start_matches("[CALL]")]].concat();
        let quoted = [quoted, Vec::from_iter((!are_control).then_some(varied))].concat();
        for _ in 0..150 {
            let [thought, text] = [0; 2].map(|_| content(&quoted, &mut rng));
            let mut output = format!("«<think>»{thought}«</think>»{text}");
            let mut parts = vec![Part::Reasoning(thought), Part::Text(text)];
            for _ in 0..if open.is_empty() { 0 } else { rng.random_range(0..3) } {
                let arguments = json!({"text": content(&quoted, &mut rng)});
                output += &format!("{open}{arguments}{close}");
                parts.push(write(arguments));
            }
            assert_eq!(model.read(&request, &output, &ending(true), &mut rng), parts, "{output:?}");
        }
    }
}

/// The tags and the values of a call in XML, one to a line.
fn lines_of(values: &[(&str, &str)]) -> Vec<String> {
    let parameters = values.iter().flat_map(|(key, value)| {
        [format!("<parameter={key}>"), (*value).to_owned(), "</parameter>".to_owned()]
    });
    let [opening, closing] =
        [["«<tool_call>»", "<function=write>"], ["</function>", "«</tool_call>»"]]
            .map(|it| it.map(str::to_owned));
    opening.into_iter().chain(parameters).chain(closing).collect()
}

#[test]
fn a_value_in_xml_keeps_every_closing_tag_and_every_call_that_it_quotes() {
    let quoted = [
        "</parameter>",
        "</function>",
        "</tool_call>",
        "<parameter name=\"port\">80</parameter>",
        "<function>",
    ];
    let mut rng = StdRng::seed_from_u64(3);
    let model = qwen_coder();
    let request = model.request(&json!({}));
    for _ in 0..400 {
        let mut output =
            content(&[QUOTED_XML, QUOTED_JSON, "<function=write>", "</function>"], &mut rng);
        let mut parts = vec![said(&output)];
        for _ in 0..rng.random_range(1..4) {
            let [path, text] = [0; 2].map(|_| {
                let example =
                    if rng.random() { format!("\n{QUOTED_XML}\n") } else { String::new() };
                content(&quoted, &mut rng) + &example + &content(&quoted, &mut rng)
            });
            output += &lines_of(&[("path", &path), ("text", &text)]).join("\n");
            parts.push(write(json!({"path": path, "text": text})));
        }
        assert_eq!(model.read(&request, &output, &ending(true), &mut rng), parts, "{output:?}");
    }
}

#[test]
fn a_value_in_xml_may_hold_the_whole_end_of_its_call() {
    let text = "a\n</parameter>\n</function>\n</tool_call>\nb";
    let model = Model::new(&TURNS.replace("CALL", XML), &[], false);
    let call = |values: &[_]| lines_of(values).join("\n").replace(['«', '»'], "");
    let output = call(&[("text", text), ("path", "c")]);
    assert_eq!(model.parts(&output), [write(json!({"text": text, "path": "c"}))]);
    // Here either call's value could go on to the last tags.
    let output = call(&[("text", "c")]) + &call(&[("text", text)]);
    assert_eq!(model.parts(&output), [said(&output)]);
}

#[test]
fn no_missing_closing_tag_and_no_cut_makes_a_call_in_xml_that_was_not_written() {
    let model = qwen_coder();
    let request = model.request(&json!({}));
    let mut rng = StdRng::seed_from_u64(4);
    let lines =
        [lines_of(&[("path", "a"), ("text", "b\nc")]), lines_of(&[]), lines_of(&[("text", "d")])]
            .concat();
    let written =
        [json!({"path": "a", "text": "b\nc"}), json!({}), json!({"text": "d"})].map(write);
    let mut check = |output: &str, ending: &Ending| {
        let parts = model.read(&request, output, ending, &mut rng);
        let calls = Vec::from_iter(parts.iter().filter(|it| matches!(it, Part::Call(..))));
        assert!(calls.iter().all(|it| written.contains(it)), "{output:?} gives {parts:?}");
        calls.len()
    };
    let closing = Vec::from_iter((0..lines.len()).filter(|&at| lines[at].contains("</")));
    let mut whole = 0;
    for left_out in 0..1_u32 << closing.len() {
        let is_kept = |at: &usize| {
            closing.iter().position(|it| it == at).is_none_or(|bit| left_out >> bit & 1 == 0)
        };
        let kept = Vec::from_iter((0..lines.len()).filter(is_kept).map(|at| &*lines[at]));
        whole += usize::from(check(&kept.join("\n"), &ending(true)) == written.len());
    }
    assert!(whole > 1);
    let output = lines.join("\n");
    let at_stop = Ending { stop_string: Some("x".into()), ..ending(true) };
    for (end, _) in output
        .char_indices()
        .filter(|&(end, _)| output[..end].matches(['«', '»']).count().is_multiple_of(2))
    {
        check(&output[..end], &ending(false));
        check(&output[..end], &at_stop);
    }
}

#[test]
fn a_function_without_its_wrapper_is_a_call_unless_text_follows_it() {
    let function = "<function=write>\n<parameter=text>\na\n</parameter>\n</function>";
    let call = write(json!({"text": "a"}));
    let model = qwen_coder();
    assert_eq!(model.parts(&format!("So\n{function}\n")), [said("So\n"), call.clone()]);
    assert_eq!(model.parts(&format!("So {function}\n«</tool_call>»")), [said("So "), call]);
    let quoted = format!("It says:\n```\n{function}\n```");
    assert_eq!(model.parts(&quoted), [said(&quoted)]);
}

#[test]
fn without_parallel_calls_a_second_call_in_xml_is_surplus() {
    let model = qwen_coder();
    let request = model.request(&json!({"parallel_tool_calls": false}));
    let output = [lines_of(&[("text", "a")]), lines_of(&[("text", "b")])].concat().join("\n");
    let tokenizer = std::sync::Arc::new(qwen_coder().tokenizer);
    let scanner = AfterOneCall::of(&request, &tokenizer).unwrap().scanner();
    let tokens = model.write(&output);
    let last = tokens.iter().copied().position(scanner).unwrap();
    assert!(model.tokenizer.decode(&tokens[..=last]).unwrap().ends_with("<function="));
    let parts = model.read(&request, &output, &ending(false), &mut StdRng::seed_from_u64(0));
    assert_eq!(parts, [write(json!({"text": "a"}))]);
}

#[test]
fn a_stop_string_still_applies_after_a_control_token_that_divides_no_messages() {
    assert!(up_to_stop(&gpt_oss(), "«<|message|>»So«<s>» a b", "a").ends_with("So a"));
}

#[test]
fn beside_a_strict_tool_a_quoted_call_and_a_quoted_end_of_reasoning_stay_text() {
    let tags = ["<tool_call>", "</tool_call>", "<think>", "</think>"];
    let model = Model::new(&TURNS.replace("CALL", JSON), &tags, false);
    let tool =
        |name, strict| json!({"type": "function", "function": {"name": name, "strict": strict}});
    let request = model.request(&json!({"tools": [tool("write", false), tool("drop", true)]}));
    let call = QUOTED_JSON.replacen("<tool_call>", "«<tool_call>»", 1);
    let output = format!("«<think>»a</think>b«</think>»{QUOTED_JSON}{call}");
    let parts = model.read(&request, &output, &ending(true), &mut StdRng::seed_from_u64(0));
    assert_eq!(
        parts,
        [Part::Reasoning("a</think>b".into()), said(QUOTED_JSON), write(json!({"text": "a"}))]
    );
}

#[test]
fn a_tag_of_reasoning_stays_text_in_what_a_user_or_a_tool_says() {
    let model = Model::new(&TURNS.replace("CALL", JSON), &["</think>"], false);
    for (role, tags) in [("user", 0), ("tool", 0), ("assistant", 1)] {
        let message = tollgate_model_import::Message::new(role, "a</think>b");
        let prompt = model.tokenizer.encode_chat(&[message]).unwrap();
        assert_eq!(prompt.iter().filter(|&&token| token == 3).count(), tags, "{role}");
    }
}

#[test]
fn calls_in_xml_have_the_wrapper_of_their_template() {
    let template = TURNS.replace("CALL", &XML.replace("tool_call", "seed:call"));
    let model = Model::new(&template, &["<seed:call>", "</seed:call>"], false);
    let output = lines_of(&[("text", "a")]).join("\n").replace("tool_call", "seed:call");
    assert_eq!(model.parts(&output), [write(json!({"text": "a"}))]);
}

#[test]
fn a_missing_opening_tag_in_xml_changes_no_other_value() {
    let lines = [lines_of(&[("path", "a"), ("text", "b")]), lines_of(&[("text", "c")])].concat();
    let written = [json!({"path": "a", "text": "b"}), json!({"text": "c"})].map(write);
    for left_out in (0..lines.len()).filter(|&at| lines[at].contains('<')) {
        let output = [&lines[..left_out], &lines[left_out + 1..]].concat().join("\n");
        for part in qwen_coder().parts(&output) {
            assert!(
                matches!(part, Part::Text(_)) || written.contains(&part),
                "{output:?} gives {part:?}"
            );
        }
    }
}

#[test]
fn a_value_in_xml_may_show_parameters_within_a_line() {
    let text = "Pass `<parameter=a>1</parameter> <parameter=b>2</parameter>` so.";
    assert_eq!(
        qwen_coder().parts(&lines_of(&[("text", text)]).join("\n")),
        [write(json!({"text": text}))]
    );
}

#[test]
fn a_model_that_calls_in_xml_may_write_json_between_the_wrappers_own_tokens() {
    let call = QUOTED_JSON
        .replace("<tool", "«<tool")
        .replace("</tool", "«</tool")
        .replace("call>", "call>»");
    assert_eq!(
        qwen_coder().parts(&format!("{QUOTED_JSON}{call}")),
        [said(QUOTED_JSON), write(json!({"text": "a"}))]
    );
}

#[test]
fn a_stop_string_that_names_the_models_own_end_cuts_no_call() {
    let model = qwen_coder();
    let ending = Ending { stop_string: Some("</s>".into()), has_own_end: true, ..ending(true) };
    let parts = model.read(
        &model.request(&json!({})),
        "<function=write></function>",
        &ending,
        &mut StdRng::seed_from_u64(0),
    );
    assert_eq!(parts, [write(json!({}))]);
}

#[test]
fn all_of_gpt_oss_reasoning_is_counted() {
    let model = gpt_oss();
    let request = model.request(&json!({}));
    let output = model.write("ab«<|message|>»text«<|channel|>»analysis«<|message|>»cd");
    let mut reply = Reply::new(&request, zeros(), zeros(), Section::first(&request));
    assert_eq!(reply.reasoning.count(&model.tokenizer, &output), 5);
}
