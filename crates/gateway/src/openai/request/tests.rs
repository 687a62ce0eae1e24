use serde_json::json;

use super::*;

fn chat(extra: &Value) -> Result<Request, ApiError> {
    let mut body = json!({"model": "m", "messages": [{"role": "user", "content": "hi"}]});
    body.as_object_mut().unwrap().extend(extra.as_object().unwrap().clone());
    Request::parse(Endpoint::Chat, body.to_string().as_bytes())
}

#[test]
fn servers_are_ranked_by_price_only_if_the_request_sorts_them() {
    for (sort, is_by_price) in
        [(json!("price"), true), (json!({"by": "price"}), true), (Value::Null, false)]
    {
        let request = chat(&json!({"provider": {"sort": sort}})).unwrap();
        assert_eq!(
            request.ranking.sort == Some(crate::directory::Sort::Price),
            is_by_price,
            "{sort}"
        );
    }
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
        let steering = request.steering(&SteeringCache::new(), 288, Revision::First).unwrap();
        (Request { preferences: Preferences::default(), written_seed: None, ..request }, steering)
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
    let tool = json!({"type": "function", "function": {"name": "f"}});
    for (extra, param) in [
        (json!({"n": 129}), "n"),
        (json!({"frequency_penalty": 2.5}), "frequency_penalty"),
        (json!({"tools": [{"type": "function"}]}), "tools[0].function"),
        (json!({"tools": [{"type": "web_search"}]}), "tools[0].type"),
        (json!({"tool_choice": "required"}), "tool_choice"),
        (json!({"tools": [tool], "tool_choice": {"type": "function", "name": "g"}}), "tool_choice"),
        (json!({"tools": [tool, tool]}), "tools"),
        (json!({"tools": [tool], "tool_choice": "required", "stop": "}"}), "stop"),
        (json!({"tools": [tool], "guided_regex": "a"}), "guided_regex"),
        (json!({"min_tokens": 5}), "min_tokens"),
        (json!({"made_up": 1}), "made_up"),
        (json!({"chat_template_kwargs": {"messages": []}}), "chat_template_kwargs"),
        (json!({"continue_final_message": true}), "messages"),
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
        (json!({"structured_outputs": {"json": 1}}), "structured_outputs.json"),
        (json!({"guided_json": {}, "guided_regex": "a"}), "guided_regex"),
        (json!({"temperature": 2.1}), "temperature"),
        (json!({"top_p": "all"}), "top_p"),
        (json!({"seed": 1.5}), "seed"),
        (json!({"stop": ["a", 1]}), "stop"),
        (json!({"max_tokens": -2}), "max_tokens"),
        (json!({"max_tokens": 1, "max_completion_tokens": 2}), "max_tokens"),
        (json!({"provider": {"zdr": true}}), "provider.zdr"),
        (json!({"provider": {"quantizations": ["fp32", "int8"]}}), "provider.quantizations"),
        (json!({"provider": {"sort": "beauty"}}), "provider.sort"),
        (json!({"provider": {"max_price": {"prompt": -1}}}), "provider.max_price.prompt"),
        (
            json!({"provider": {"sort": "price", "allow_fallbacks": false}}),
            "provider.allow_fallbacks",
        ),
        (json!({"reasoning": {"mode": "pro"}}), "reasoning.mode"),
        (json!({"date": "2027-02-30"}), "date"),
        (json!({"messages": []}), "messages"),
        (json!({"messages": [{"role": "critic", "content": ""}]}), "messages[0].role"),
        (json!({"messages": [{"role": "tool", "content": ""}]}), "messages[0].tool_call_id"),
        (json!({"messages": image}), "messages[0].content"),
    ] {
        let error = chat(&extra)
            .and_then(|request| request.steering(&SteeringCache::new(), 288, Revision::First))
            .unwrap_err();
        assert_eq!((error.status.as_u16(), error.param.as_deref()), (400, Some(param)));
    }
}

#[test]
fn a_chat_is_of_today_unless_it_states_a_date() {
    let date = |extra| match chat(&extra).unwrap().prompt {
        Prompt::Messages(conversation) => conversation.date.to_string(),
        other => panic!("{other:?}"),
    };
    let today = || jiff::Timestamp::now().strftime("%F").to_string();
    let [before, told, after] = [today(), date(json!({})), today()];
    assert!(told == before || told == after, "{told}");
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
    assert!(parse(json!(vec!["a"; 129])).is_err());
}

#[test]
fn a_body_that_would_swell_in_memory_is_refused_before_it_is_parsed() {
    for many in [json!(vec![json!({"": 0}); 20_000]), json!(vec![0; 300_000])] {
        assert!(chat(&json!({"user": format!("\"{many}")})).is_ok());
        assert_eq!(chat(&json!({"metadata": many})).unwrap_err().status, 413);
    }
}

#[test]
fn fields_that_cannot_change_the_tokens_are_accepted() {
    let harmless = json!({"store": true, "verbosity": "low", "service_tier": "flex", "typical_p": 1.0,
        "provider": {"require_parameters": true, "quantizations": ["int4", "int8"]}, "stream_options": {"continuous_usage_stats": true},
        "messages": [{"role": "user", "content": "hi", "parsed": {"a": 1}, "cache_control": {}}]});
    assert_eq!(chat(&harmless).unwrap(), chat(&json!({})).unwrap());
}

#[test]
fn a_refusal_says_why() {
    let message = chat(&json!({"best_of": 3})).unwrap_err().message;
    assert!(message.starts_with("`best_of` is not supported: log-probabilities"), "{message}");
}

fn conversation(request: Result<Request, ApiError>) -> Conversation {
    match request.unwrap().prompt {
        Prompt::Messages(conversation) => conversation,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_body_may_have_a_byte_order_mark_and_half_an_emoji() {
    let content = r#"\ud83d \ud83d\ude00\ude00 \\ud83d"#;
    let body = format!(
        "\u{feff}{{\"model\":\"m\",\"messages\":[{{\"role\":\"user\",\"content\":\"{content}\"}}]}}"
    );
    let chat = conversation(Request::parse(Endpoint::Chat, body.as_bytes()));
    assert_eq!(chat.messages[0].content, "\u{fffd} 😀\u{fffd} \\ud83d");
}

#[test]
fn settings_for_reasoning_reach_the_template_and_its_own_settings_win() {
    let settings = |extra| json!(conversation(chat(&extra)).settings);
    assert_eq!(
        settings(json!({"reasoning_effort": "none"})),
        json!({"enable_thinking": false, "reasoning_effort": "none"})
    );
    let both =
        json!({"reasoning": {"enabled": true}, "chat_template_kwargs": {"enable_thinking": false}});
    assert_eq!(settings(both), json!({"enable_thinking": false}));
}

#[test]
fn the_three_apis_ask_for_the_same_purchase() {
    let schema = json!({"type": "object", "properties": {"z": {}, "a": {}}});
    let function = json!({"name": "f", "description": "d", "parameters": schema, "strict": true});
    let arguments = r#"{"z": 1, "a": 2}"#;
    let as_chat = json!({"max_tokens": 9, "tools": [{"type": "function", "function": function}],
        "tool_choice": {"type": "function", "function": {"name": "f"}}, "messages": [
        {"role": "system", "content": "Be brief."},
        {"role": "user", "content": "hi"},
        {"role": "assistant", "content": "So.", "tool_calls": [
            {"id": "c", "type": "function", "function": {"name": "f", "arguments": arguments}}]},
        {"role": "tool", "tool_call_id": "c", "content": "3"}]});
    let mut flat = function.clone();
    flat["type"] = "function".into();
    let as_responses = json!({"model": "m", "max_output_tokens": 9, "instructions": "Be brief.",
        "tools": [flat], "tool_choice": {"type": "function", "name": "f"}, "input": [
        {"role": "user", "content": [{"type": "input_text", "text": "hi"}]},
        {"type": "reasoning", "summary": []},
        {"type": "message", "role": "assistant", "content": [{"type": "output_text", "text": "So."}]},
        {"type": "function_call", "call_id": "c", "name": "f", "arguments": arguments},
        {"type": "function_call_output", "call_id": "c", "output": "3"}]});
    let as_messages = json!({"model": "m", "max_tokens": 9, "system": [{"type": "text", "text": "Be brief."}],
        "tools": [{"name": "f", "description": "d", "input_schema": schema, "strict": true}],
        "tool_choice": {"type": "tool", "name": "f"}, "messages": [
        {"role": "user", "content": "hi"},
        {"role": "assistant", "content": [{"type": "text", "text": "So."},
            {"type": "tool_use", "id": "c", "name": "f", "input": {"z": 1, "a": 2}}]},
        {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "c", "content": "3"}]}]});
    let expected = chat(&as_chat).unwrap();
    assert_eq!(
        conversation(Ok(expected.clone())).messages[2].tool_calls[0].arguments.to_string(),
        arguments
    );
    for (endpoint, body) in [(Endpoint::Responses, as_responses), (Endpoint::Messages, as_messages)]
    {
        let request = Request::parse(endpoint, body.to_string().as_bytes()).unwrap();
        assert_eq!(
            Request { endpoint: Endpoint::Chat, repeated: Value::Null, ..request },
            expected
        );
    }
}

#[test]
fn what_the_other_apis_keep_or_run_on_their_side_is_refused_by_name() {
    let image = json!([{"role": "user", "content": [{"type": "image"}]}]);
    for (endpoint, mut body, param) in [
        (
            Endpoint::Responses,
            json!({"input": "a", "previous_response_id": "r"}),
            "previous_response_id",
        ),
        (Endpoint::Responses, json!({"input": [{"type": "item_reference"}]}), "input[0].type"),
        (Endpoint::Responses, json!({"input": "a", "tools": [{"type": "mcp"}]}), "tools[0].type"),
        (Endpoint::Messages, json!({"messages": image}), "messages[0].content[0].type"),
        (Endpoint::Messages, json!({"tools": [{"type": "bash_20250124"}]}), "tools[0].type"),
    ] {
        body["model"] = "m".into();
        let error = Request::parse(endpoint, body.to_string().as_bytes()).unwrap_err();
        assert_eq!((error.status.as_u16(), error.param.as_deref()), (400, Some(param)));
    }
}

#[test]
fn arguments_within_strings_are_held_to_the_limits_of_a_body() {
    let call = json!({"id": "c", "function": {"name": "f", "arguments": json!({"a": vec![json!({}); 9000]}).to_string()}});
    let turn = json!({"role": "assistant", "tool_calls": [call, call]});
    let calls = &conversation(chat(&json!({"messages": [turn]}))).messages[0].tool_calls;
    assert_eq!([0, 1].map(|no| json!(calls[no].arguments).is_object()), [true, false]);
}

#[test]
fn an_earlier_call_may_not_have_a_longer_name_than_any_tool() {
    let with_name = |bytes: usize| {
        let call = json!({"id": "c", "function": {"name": "n".repeat(bytes)}});
        chat(&json!({"messages": [{"role": "assistant", "tool_calls": [call]}]}))
    };
    assert!(with_name(128).is_ok());
    let error = with_name(129).unwrap_err().body();
    assert_eq!(error["error"]["param"], "messages[0].tool_calls[0].function.name");
}

#[test]
fn every_api_gives_the_template_earlier_reasoning_and_all_the_digits_of_a_call() {
    let bodies = [
        (
            Endpoint::Chat,
            r#""messages": [{"role": "assistant", "reasoning": "PLAN", "tool_calls":
            [{"id": "c", "function": {"name": "f", "arguments": "{\"n\": 89885032120040048555}"}}]},
            {"role": "tool", "tool_call_id": "c", "content": ""}]"#,
        ),
        (
            Endpoint::Messages,
            r#""messages": [{"role": "assistant", "content": [
            {"type": "thinking", "thinking": "PLAN"},
            {"type": "tool_use", "id": "c", "name": "f", "input": {"n": 89885032120040048555}}]},
            {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "c"}]}]"#,
        ),
        (
            Endpoint::Responses,
            r#""input": [
            {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "PLAN"}]},
            {"type": "function_call", "call_id": "c", "name": "f", "arguments": "{\"n\": 89885032120040048555}"},
            {"type": "function_call_output", "call_id": "c"}]"#,
        ),
    ];
    let prompt = |endpoint, fields: &str| {
        Request::parse(endpoint, format!(r#"{{"model": "m", {fields}}}"#).as_bytes())
            .unwrap()
            .prompt
    };
    let expected = prompt(bodies[0].0, bodies[0].1);
    for (endpoint, fields) in bodies {
        assert_eq!(prompt(endpoint, fields), expected);
        assert_ne!(prompt(endpoint, &fields.replace("555", "556")), expected);
        assert_ne!(prompt(endpoint, &fields.replace("PLAN", "PLOT")), expected);
    }
}

#[test]
fn log_probabilities_that_a_response_would_lack_are_refused() {
    let parse = |include: &str| {
        let body = json!({"model": "m", "input": "hi", "include": [include]});
        Request::parse(Endpoint::Responses, body.to_string().as_bytes())
    };
    assert!(parse("reasoning.encrypted_content").is_ok());
    assert_eq!(parse("message.output_text.logprobs").unwrap_err().param.unwrap(), "include");
}

#[test]
fn a_bound_with_more_digits_than_a_float_is_rounded_inwards_and_an_exact_one_is_kept() {
    // Floats of this size are 16,384 apart.
    const FLOAT: i128 = 89_885_032_120_040_046_592;
    for (written, least, most) in [
        (FLOAT, FLOAT, FLOAT),
        (FLOAT - 1, FLOAT, FLOAT - 16_384),
        (FLOAT + 1, FLOAT + 16_384, FLOAT),
        (1 - FLOAT, 16_384 - FLOAT, -FLOAT),
    ] {
        let schema = format!(r#"{{"anyOf": [{{"minimum": {written}, "maximum": {written}}}]}}"#);
        let wanted = json!({"anyOf": [{"minimum": least as f64, "maximum": most as f64}]});
        for field in [json!(schema).to_string(), schema] {
            let body = format!(r#"{{"model": "m", "prompt": "p", "guided_json": {field}}}"#);
            let request = Request::parse(Endpoint::Text, body.as_bytes()).unwrap();
            assert_eq!(request.preferences.constraint, Some(Constraint::Schema(wanted.clone())));
        }
    }
}

#[test]
fn a_bound_with_a_fraction_or_an_exponent_lets_in_no_whole_number_beyond_it() {
    const FLOAT: f64 = 89_885_032_120_040_046_592.0;
    const SMALLER: f64 = 9_007_199_254_740_992.0;
    for (written, least, most) in [
        ("89885032120040046592.000", FLOAT, FLOAT),
        ("89885032120040046591.0", FLOAT, FLOAT.next_down()),
        ("89885032120040046592.5", FLOAT.next_up(), FLOAT),
        ("8.9885032120040046593e19", FLOAT.next_up(), FLOAT),
        ("-898850321200400465919E-1", -FLOAT.next_down(), -FLOAT),
        ("9007199254740993.0", SMALLER.next_up(), SMALLER),
        ("0.99999999999999999999", 1.0, 1_f64.next_down()),
        ("1e-99999999999999999999", 0_f64.next_up(), 0.0),
        ("0.0001e+23", 1e19, 1e19),
        ("0.10000000000000001", 0.1, 0.1),
        ("-0.0", 0.0, 0.0),
        ("1e308", 1e308, 1e308),
    ] {
        let range = format!(r#"{{"minimum": {written}, "maximum": {written}}}"#);
        let schema = format!(r#"{{"properties": {{"enum": {range}}}, "const": {range}}}"#);
        let schema = read_schema(&schema).unwrap();
        let wanted = json!({"minimum": least, "maximum": most});
        assert_eq!(schema["properties"]["enum"], wanted, "{written}");
        assert_eq!(schema["const"], serde_json::from_str::<Value>(&range).unwrap());
    }
}

#[test]
fn a_template_gets_a_bound_with_a_fraction_as_the_nearest_float() {
    let prompt = |bound: &str| {
        let tool = r#"{"name": "f", "parameters": {"properties": {"x": {"maximum": BOUND}}}}"#;
        let body = format!(
            r#"{{"model": "m", "messages": [{{"role": "user", "content": "hi"}}],
                "tools": [{{"type": "function", "function": {tool}}}]}}"#
        );
        Request::parse(Endpoint::Chat, body.replace("BOUND", bound).as_bytes()).unwrap().prompt
    };
    assert_eq!(prompt("89885032120040046591.0"), prompt("89885032120040046592.0"));
}

#[test]
fn an_unknown_field_of_any_message_part_call_or_tool_is_refused_unless_it_is_off() {
    let text = json!([{"type": "text", "text": "hi"}]);
    let function = json!({"name": "f", "arguments": "{}"});
    let chat = json!({"tools": [{"type": "function", "function": {"name": "f"}}], "messages": [
        {"role": "user", "content": text},
        {"role": "assistant", "tool_calls": [{"id": "c", "type": "function", "function": function}]},
        {"role": "tool", "tool_call_id": "c", "content": text}]});
    let responses = json!({"tools": [{"type": "function", "name": "f"}], "input": [
        {"role": "user", "content": text},
        {"type": "function_call", "call_id": "c", "name": "f", "arguments": "{}"},
        {"type": "function_call_output", "call_id": "c", "output": text}]});
    let messages = json!({"tools": [{"name": "f"}], "system": text, "messages": [
        {"role": "assistant", "content": [{"type": "tool_use", "id": "c", "name": "f", "input": {}}]},
        {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "c", "content": text}, text[0]]}]});
    for (endpoint, mut body, objects) in [
        (
            Endpoint::Chat,
            chat,
            "tools/0 tools/0/function messages/0 messages/0/content/0 messages/1 messages/1/tool_calls/0 messages/1/tool_calls/0/function messages/2",
        ),
        (
            Endpoint::Responses,
            responses,
            "tools/0 input/0 input/0/content/0 input/1 input/2 input/2/output/0",
        ),
        (
            Endpoint::Messages,
            messages,
            "tools/0 system/0 messages/0 messages/0/content/0 messages/1/content/0 messages/1/content/0/content/0 messages/1/content/1",
        ),
    ] {
        body["model"] = "m".into();
        for object in objects.split(' ') {
            let with = |name: &str, value: Value| {
                let mut body = body.clone();
                body.pointer_mut(&format!("/{object}")).unwrap()[name] = value;
                Request::parse(endpoint, body.to_string().as_bytes())
            };
            let refusal = with("prefix", true.into()).expect_err(object);
            assert!(refusal.param.unwrap().ends_with(".prefix"), "{object}");
            assert!(with("prefix", false.into()).is_ok(), "{object}");
            assert!(with("cache_control", json!({"type": "ephemeral"})).is_ok(), "{object}");
        }
    }
}
