//! What to do about a field that nothing has read: accept it if it cannot change the tokens, or say why not.

use serde_json::{Value, json};

/// Labels, hints for caches and routers, and settings of features that are themselves off or refused.
const HARMLESS: &str = "user metadata safety_identifier prompt_cache_key prompt_cache_retention \
    prompt_cache_options cache_control cache_prompt cache_salt store service_tier speed priority \
    request_id session_id trace usage include include_obfuscation continuous_usage_stats \
    include_reasoning prediction verbosity truncation max_tool_calls stream_options keep_alive \
    timings_per_token id_slot early_stopping length_penalty mirostat_tau mirostat_eta \
    dynatemp_exponent xtc_threshold dry_base dry_allowed_length dry_penalty_last_n \
    dry_sequence_breakers spaces_between_special_tokens guided_decoding_backend disable_fallback \
    disable_any_whitespace require_parameters client_metadata";

/// The same in messages, calls and tools. Clients send a response's message back with all that they have added to it.
/// Earlier reasoning is among these, since a template may leave it out in any case.
const HARMLESS_IN_ITEMS: &str = "id type index status phase title metadata cache_control \
    prompt_cache_breakpoint annotations citations logprobs token_ids parsed parsed_arguments \
    parsed_output caller allowed_callers eager_input_streaming output_schema finish_reason \
    provider_specific_fields provider_data extra_content reasoning reasoning_content \
    reasoning_details reasoning_items thinking_blocks signature";

/// And in `reasoning` and `thinking`. Only `max_tokens` limits reasoning, and it is always shown whole.
pub const HARMLESS_IN_REASONING: &str =
    "max_tokens budget_tokens summary generate_summary exclude display context block_binding";

const NO_SUCH_SAMPLER: &str =
    "an order has no such step in its sampling, so no server could be held to it";
const NO_STATE: &str =
    "the gateway keeps no conversations; send the whole history, and `store: false`";
const ONLY_TEXT: &str = "the model reads and writes only text";
const NOTHING_IS_CUT: &str = "the gateway never cuts or rewrites a prompt";

/// Why the field `name` cannot be honoured, unless leaving it out would mean the same.
pub fn objection(name: &str, value: &Value) -> Option<&'static str> {
    if value.is_null() || HARMLESS.split(' ').any(|harmless| harmless == name) {
        return None;
    }
    let (neutral, why) = match name {
        "min_tokens"
        | "mirostat"
        | "dynatemp_range"
        | "top_a"
        | "xtc_probability"
        | "min_keep"
        | "dry_multiplier"
        | "no_repeat_ngram_size" => (json!(0), NO_SUCH_SAMPLER),
        "typical_p" | "tfs_z" => (json!(1), NO_SUCH_SAMPLER),
        "use_beam_search" => (json!(false), NO_SUCH_SAMPLER),
        "bad_words" | "allowed_token_ids" | "samplers" => (Value::Null, NO_SUCH_SAMPLER),
        "best_of" => {
            (json!(1), "log-probabilities are unchecked, so they cannot rank answers; use `n`")
        }
        "grammar" | "guided_grammar" | "structural_tag" | "whitespace_pattern" => (
            Value::Null,
            "an order carries a finite automaton; use a JSON schema or a regular expression",
        ),
        "stop_token_ids" => (Value::Null, "stop tokens are named by their text; use `stop`"),
        "echo"
        | "include_stop_str_in_output"
        | "return_tokens_as_token_ids"
        | "return_token_ids" => {
            (json!(false), "the response has no such part; its `receipt` has the output's tokens")
        }
        "skip_special_tokens" => {
            (json!(true), "control tokens have no text; `receipt` has their ids")
        }
        "add_generation_prompt" | "add_special_tokens" => (
            json!(true),
            "prompts are laid out as the model expects; send token ids for any other layout",
        ),
        "suffix" => (Value::Null, "the gateway knows no model's format for filling in the middle"),
        "chat_template" => (Value::Null, "the template is part of the model; use /v1/completions"),
        "functions" | "function_call" => {
            (json!("auto"), "it has been replaced by `tools` and `tool_choice`")
        }
        "modalities" => (json!(["text"]), ONLY_TEXT),
        "audio" => (Value::Null, ONLY_TEXT),
        "previous_response_id" | "conversation" | "prompt" | "container" | "thread" => {
            (Value::Null, NO_STATE)
        }
        "background" => (json!(false), NO_STATE),
        "truncate_prompt_tokens" | "transforms" | "context_management" => {
            (Value::Null, NOTHING_IS_CUT)
        }
        "web_search_options" | "plugins" | "mcp_servers" => (
            Value::Null,
            "the gateway runs no tools itself; define a function, and run it in the client",
        ),
        "data_collection" => (json!("allow"), "servers and watchers read every prompt"),
        "zdr" => (json!(false), "servers and watchers read every prompt"),
        "quantizations" => {
            let allows = |it: &str| value.as_array().is_some_and(|all| all.contains(&it.into()));
            let neutral =
                if allows("int8") && allows("int4") { value.clone() } else { Value::Null };
            (neutral, "a model's name fixes its weights, of 8 or 4 bits; allow both int8 and int4")
        }
        // An empty schema asks for JSON, so an unknown field is not harmless for being empty.
        "extra_body" | "models" | "documents" => (Value::Null, "the gateway has no such setting"),
        _ => return Some("the gateway does not know it, and it might change the answer"),
    };
    let is_neutral = *value == neutral || neutral.is_number() && value.as_f64() == neutral.as_f64();
    let is_off = name == "function_call" && value == "none";
    (!is_neutral && !is_off && !is_empty(value)).then_some(why)
}

/// The same for a field of a message, a call, a tool or a part of one.
pub fn objection_in_item(name: &str, value: &Value) -> Option<&'static str> {
    let is_harmless = HARMLESS_IN_ITEMS.split(' ').any(|harmless| harmless == name);
    let is_off = value.is_null() || *value == false || is_empty(value);
    let why = match name {
        "audio" | "images" => ONLY_TEXT,
        "function_call" => return objection(name, value),
        _ => "the gateway has no way to tell the model of it",
    };
    (!is_harmless && !is_off).then_some(why)
}

pub fn is_empty(value: &Value) -> bool {
    *value == json!("") || *value == json!([]) || *value == json!({})
}
