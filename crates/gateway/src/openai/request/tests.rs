use serde_json::json;

use super::*;

fn chat(extra: &Value) -> Result<Request, ApiError> {
    let mut body = json!({"model": "m", "messages": [{"role": "user", "content": "hi"}]});
    body.as_object_mut().unwrap().extend(extra.as_object().unwrap().clone());
    Request::parse(Endpoint::Chat, body.to_string().as_bytes())
}

#[test]
fn settings_at_their_defaults_change_nothing() {
    let defaults = json!({"n": 1, "presence_penalty": 0.0, "logprobs": null, "tools": [],
        "logit_bias": {}, "user": "ann", "response_format": {"type": "text"}, "top_p": 1});
    assert_eq!(chat(&defaults).unwrap(), chat(&json!({})).unwrap());
}

#[test]
fn a_value_that_other_servers_read_as_none_is_none() {
    let meaning = |extra: &Value| {
        let request = chat(extra).unwrap();
        let steering = request.steering(288).unwrap();
        (Request { preferences: Preferences::default(), ..request }, steering)
    };
    let empty = json!([null, "", [], {}]);
    for (name, values) in [
        ("seed", json!([null, -1, -1.0, u32::MAX])),
        ("max_tokens", json!([null, -1])),
        ("max_completion_tokens", json!([null, -1])),
        ("min_tokens", json!([null, 0])),
        ("top_k", json!([null, 0, -1, -1.0])),
        ("stop", json!([null, "", [], [""]])),
        ("provider", json!([null, {}, {"only": null}, {"only": []}])),
        ("structured_outputs", json!([null, {}, {"regex": null}, {"regex": ""}])),
        ("logit_bias", empty.clone()),
        ("response_format", empty.clone()),
        ("stream_options", empty.clone()),
        ("date", empty.clone()),
        ("tools", empty),
    ] {
        for value in values.as_array().unwrap() {
            assert_eq!(meaning(&json!({name: value})), meaning(&json!({})), "{name}: {value}");
        }
    }
    let seed = |seed: i64| chat(&json!({"seed": seed})).unwrap().seed;
    assert_eq!([seed(0), seed(-2)], [Some(0), Some(u64::MAX - 1)]);
}

#[test]
fn a_setting_that_cannot_be_honoured_is_an_error_that_names_it() {
    let image = json!([{"role": "user", "content": [{"type": "image_url"}]}]);
    let schema = json!({"type": "json_schema", "json_schema": {"schema": {"contains": {}}}});
    for (extra, param) in [
        (json!({"n": 2}), "n"),
        (json!({"frequency_penalty": 2.5}), "frequency_penalty"),
        (json!({"tools": [{"type": "function"}]}), "tools"),
        (json!({"top_k": -2}), "top_k"),
        (json!({"logprobs": true, "top_logprobs": 21}), "top_logprobs"),
        (json!({"top_logprobs": 2}), "logprobs"),
        (json!({"echo": true}), "echo"),
        (json!({"logit_bias": {"288": 1}}), "logit_bias"),
        (json!({"logit_bias": {"the": 1}}), "logit_bias"),
        (json!({"response_format": {"type": "xml"}}), "response_format.type"),
        (json!({"response_format": schema}), "response_format"),
        (json!({"response_format": {"type": "json_object"}, "stop": "}"}), "stop"),
        (json!({"structured_outputs": {"regex": "("}}), "structured_outputs.regex"),
        (json!({"structured_outputs": {"grammar": "a"}}), "structured_outputs.grammar"),
        (json!({"structured_outputs": {"json": {}}}), "structured_outputs.json"),
        (json!({"guided_json": {}}), "guided_json"),
        (json!({"temperature": 2.1}), "temperature"),
        (json!({"top_p": "all"}), "top_p"),
        (json!({"seed": 1.5}), "seed"),
        (json!({"stop": ["a", 1]}), "stop"),
        (json!({"max_tokens": -2}), "max_tokens"),
        (json!({"max_tokens": 0}), "max_tokens"),
        (json!({"max_tokens": 1, "max_completion_tokens": 2}), "max_tokens"),
        (json!({"provider": {"sort": "price"}}), "provider.sort"),
        (json!({"date": "2027-02-30"}), "date"),
        (json!({"messages": []}), "messages"),
        (json!({"messages": [{"role": "tool", "content": ""}]}), "messages[0].role"),
        (json!({"messages": image}), "messages[0].content"),
    ] {
        let error = chat(&extra).and_then(|request| request.steering(288)).unwrap_err();
        assert_eq!((error.status.as_u16(), error.param.as_deref()), (400, Some(param)));
    }
}

#[test]
fn a_chats_date_comes_from_its_request_alone() {
    let date = |extra| match chat(&extra).unwrap().prompt {
        Prompt::Messages(conversation) => conversation.date.to_string(),
        other => panic!("{other:?}"),
    };
    assert_eq!(date(json!({})), "2026-01-01");
    assert_eq!(date(json!({"date": "2031-12-31"})), "2031-12-31");
}

#[test]
fn a_prompt_may_be_text_or_tokens_and_alone_in_a_list() {
    let parse = |prompt: Value| {
        let body = json!({"model": "m", "prompt": prompt}).to_string();
        Request::parse(Endpoint::Text, body.as_bytes()).map(|request| request.prompt)
    };
    assert_eq!(parse(json!(["a"])), Ok(Prompt::Text("a".to_owned())));
    assert_eq!(parse(json!([1, 2])), Ok(Prompt::Tokens(vec![1, 2])));
    assert_eq!(parse(json!([[1, 2]])), Ok(Prompt::Tokens(vec![1, 2])));
    assert!(parse(json!(["a", "b"])).is_err());
}

#[test]
fn a_body_that_would_swell_in_memory_is_refused_before_it_is_parsed() {
    for many in [json!(vec![json!({"": 0}); 20_000]), json!(vec![0; 300_000])] {
        assert!(chat(&json!({"user": format!("\"{many}")})).is_ok());
        assert_eq!(chat(&json!({"metadata": many})).unwrap_err().status, 413);
    }
}
