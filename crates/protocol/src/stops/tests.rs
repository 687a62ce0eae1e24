use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use super::*;

/// Few characters, so that strings, tags and tokens often overlap. Parts of `é` and of a wide space are among them.
fn spelling() -> impl Strategy<Value = (TokenKind, Vec<u8>)> {
    let parts = select(vec![&b"\xc3"[..], b"\xa9a", b"\xff", b"\xe3\x80", b"\x80"]);
    let names = select(vec![TokenKind::Control, TokenKind::Opening, TokenKind::Closing]);
    prop_oneof![
        8 => "[abxé<>/ \n]{0,4}".prop_map(|text| (TokenKind::Text, text.into())),
        3 => " ?</?a>[ b]{0,2}".prop_map(|text| (TokenKind::Text, text.into())),
        2 => parts.prop_map(|bytes| (TokenKind::Text, bytes.to_vec())),
        2 => (names, "[#ax]{1,3}").prop_map(|(kind, name)| (kind, name.into())),
    ]
}

fn text() -> impl Strategy<Value = StopText> {
    let string = "[abé<>/ \n#\u{fffd}]{1,3}|</a>"
        .prop_map(|text: String| StopString { sees_names: text.contains('#'), text });
    let starts = vec![
        ReasoningStart::UnlessStopped,
        ReasoningStart::InPrompt,
        ReasoningStart::InOutput,
        ReasoningStart::InChannels { is_in_prompt: true },
        ReasoningStart::InChannels { is_in_prompt: false },
        ReasoningStart::WithTokens { is_in_prompt: true },
        ReasoningStart::WithTokens { is_in_prompt: false },
    ];
    (vec(string, 1..4), proptest::option::weighted(0.75, select(starts)))
        .prop_map(|(strings, start)| StopText { strings, reasoning: start.map(reasoning) })
}

fn reasoning(start: ReasoningStart) -> Reasoning {
    Reasoning { open: "<a>".into(), close: "</a>".into(), start }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1024))]

    #[test]
    fn a_rule_stops_where_the_whole_text_does_and_so_does_its_pruned_copy(
        text in text(),
        spellings in vec(spelling(), 23),
        outputs in vec(vec(0..1200_u32, 1..12), 32),
    ) {
        let spelling = |token| &spellings[token as usize % spellings.len()];
        let spelling = |token| (spelling(token).0, &spelling(token).1[..]);
        let rule = Arc::new(StopRule::compile(&text, 1200, spelling).unwrap());
        prop_assert!(rule.serves(1200) && !rule.serves(1281));
        for output in outputs {
            let mut search = StopSearch::new(text.clone());
            let last = output.iter().map(|&it| spelling(it)).position(|(kind, bytes)| {
                search.push(kind, bytes);
                search.has_stopped()
            });
            let pruned = Arc::new(rule.pruned_to(&output));
            prop_assert_eq!(rule.stop_in(&output), last.map(|last| last + 1), "{:?}", output);
            prop_assert_eq!(pruned.stop_in(&output), rule.stop_in(&output));
            prop_assert_eq!(pruned.seal(Salt::NONE), rule.seal(Salt::NONE));
        }
    }
}

fn rule(stop: &str, spelling: &'static str) -> Arc<StopRule> {
    let spelling =
        |token| (TokenKind::Text, if token % 2 == 1 { spelling } else { "z" }.as_bytes());
    StopRule::compile(&StopText::plain([stop.to_owned()]), 1030, spelling).unwrap().into()
}

#[test]
fn no_other_bytes_pass_for_a_pruned_rule() {
    let (probe, _) = crate::PlacedOrder::probe(
        crate::ClusterId([0; 32]),
        [0; 16],
        crate::PartyKey([0; 32]),
        Root::default(),
        crate::Tariff { prompt_token: crate::Credits(1), output_token: crate::Credits(1) },
    );
    let (whole, output) = (rule("aa", "a"), [2, 1025, 1027]);
    let passes = |rule: StopRule| {
        let rule = Arc::new(rule);
        rule.is_sound()
            && rule.check(&probe.order.body.task, &output, &mut Steps::new(&mut || ())).is_ok()
            && rule.seal(Salt::NONE) == whole.seal(Salt::NONE)
    };
    assert!(passes(whole.pruned_to(&output)));
    assert!(!passes(StopRule::clone(&whole)) && !passes(whole.pruned_to(&output[1..])));
    let sound = encode(&whole.pruned_to(&output));
    for (place, bit) in (0..sound.len()).flat_map(|place| (0..8).map(move |bit| (place, bit))) {
        let mut bytes = sound.clone();
        bytes[place] ^= 1 << bit;
        assert!(!borsh::from_slice(&bytes).is_ok_and(passes), "bit {bit} of byte {place}");
    }
    assert_ne!(whole.seal(Salt([1; 16])), whole.seal(Salt([2; 16])));
}

#[test]
fn the_longest_string_is_found_but_no_token_costs_a_search_much_on_average() {
    let longest = "a".repeat(StopText::MAX_BYTES);
    assert_eq!(rule(&longest, "a").stop_in(&[1; 2000]), Some(StopText::MAX_BYTES));

    let mut scanner = rule(&format!("{}b", &longest[1..]), "a".repeat(1000).leak()).scanner();
    assert!(!(0..100_000).any(|_| scanner.push(1)));
    assert!(scanner.search.comparisons() < 100_000 * COMPARISONS_A_TOKEN);
}

#[test]
fn neither_a_server_nor_a_replica_takes_strings_that_are_past_their_limits() {
    let long = "a".repeat(StopText::MAX_BYTES + 1);
    let plain = |strings: &[&str]| StopText::plain(strings.iter().map(|&it| it.to_owned()));
    let closed_by = |tag: &str| {
        let reasoning = Reasoning { close: tag.into(), ..reasoning(ReasoningStart::InPrompt) };
        StopText { reasoning: Some(reasoning), ..plain(&["a"]) }
    };
    let with = |text| StopRule { text, ..StopRule::clone(&rule("a", "a")) };
    for text in [plain(&[""]), plain(&[&long]), plain(&["a"; 5]), closed_by(""), closed_by(&long)] {
        let rule = with(text);
        assert!(!rule.serves(1) && !rule.is_sound(), "{:?}", rule.text);
    }
    assert!(borsh::from_slice::<StopRule>(&encode(&with(plain(&["a"; 5])))).is_err());
    assert!(with(plain(&[&long[1..]; 4])).serves(1030));
}

/// How many of `tokens` a search for `stop` reads, if it stops.
fn stop_after(start: ReasoningStart, stop: &str, tokens: &[&str]) -> Option<usize> {
    let reasoning = Some(reasoning(start));
    let mut search = StopSearch::new(StopText { reasoning, ..StopText::plain([stop.into()]) });
    let stops = |token: &&str| {
        search.push(TokenKind::Text, token.as_bytes());
        search.has_stopped()
    };
    tokens.iter().position(stops).map(|last| last + 1)
}

#[test]
fn a_stop_string_does_not_count_in_white_space_before_reasoning() {
    let tokens = ["\n", "<a>", "x\n", "</a>", "\n", "y", "\n", "z"];
    assert_eq!(stop_after(ReasoningStart::InOutput, "\n", &tokens), Some(7));
}

#[test]
fn a_stop_string_does_not_count_in_an_opening_tag_of_several_tokens() {
    let tokens = ["<", "a", ">", "x", "</a>", "y", "a"];
    assert_eq!(stop_after(ReasoningStart::InOutput, "a", &tokens), Some(7));
}

#[test]
fn a_stop_string_at_the_start_of_an_answer_ends_the_run_once_it_is_known_to_be_one() {
    assert_eq!(stop_after(ReasoningStart::InOutput, "\n", &["\n", " ", "y", "z"]), Some(3));
    assert_eq!(stop_after(ReasoningStart::InOutput, "<", &["<", "b", "z"]), Some(2));
    assert_eq!(stop_after(ReasoningStart::InOutput, "y", &[" ", "y", "z"]), Some(2));
}

#[test]
fn the_rule_of_an_order_from_before_version_40_stops_where_it_did() {
    let stored = encode(&("<a>", "</a>", false));
    let start = borsh::from_slice::<Reasoning>(&stored).unwrap().start;
    assert_eq!(stop_after(start, "\n", &["\n", "<a>"]), Some(1));
    assert_eq!(encode(&reasoning(ReasoningStart::InPrompt)), encode(&("<a>", "</a>", true)));
}
