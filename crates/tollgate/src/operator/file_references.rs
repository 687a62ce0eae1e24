//! The references that a file of deposits may have.
//!
//! One that is spelt otherwise once the file has been saved again would be paid twice. A spreadsheet respells whatever
//! it can read as a value. So a reference must be a whole number that it keeps exactly, or have a word that is part of
//! no value.

/// A spreadsheet keeps no more of a number.
const MOST_DIGITS: usize = 15;

/// The names that a spreadsheet reads in a date, in the languages that write them in ASCII. It takes the first three
/// letters or more for the whole.
const MONTHS_AND_DAYS: &str = "january february march april may june july august september october november december \
    monday tuesday wednesday thursday friday saturday sunday \
    januar februar maerz mrz mai juni juli oktober dezember \
    janvier fevrier mars avril juin juillet aout septembre octobre novembre decembre \
    enero febrero marzo abril mayo junio julio agosto septiembre setiembre octubre noviembre diciembre \
    gennaio febbraio aprile maggio giugno luglio settembre ottobre dicembre \
    janeiro fevereiro marco maio junho julho setembro outubro novembro dezembro \
    januari februari maart mrt mei augustus marts maj augusti desember maret agustus ags \
    stycznia styczen lutego luty marca marzec kwietnia kwiecien maja czerwca czerwiec lipca lipiec sierpnia sierpien \
    wrzesnia wrzesien listopada grudnia grudzien ocak mart nisan haziran temmuz ekim";
/// What it reads beside a time or a day.
const MARKS: &str = "a p am pm h t z utc gmt de del of st nd rd th";
/// What it reads beside an amount.
const CURRENCIES: &str = "r rm rp rs kr ft zl lei chf eur usd gbp sek nok dkk pln";
const TRUTH_VALUES: &str =
    "true false wahr falsch vrai faux verdadero verdadeiro falso vero waar onwaar";

/// Why a spreadsheet or an editor may respell `text`, if one may.
pub fn why_unsteady(text: &str) -> Option<&'static str> {
    if !text.bytes().all(|byte| matches!(byte, b' '..=b'~') && !b"'\"".contains(&byte)) {
        return Some(
            "has an accent, a quote or a line's end, which an editor may respell; use plain ASCII",
        );
    }
    let whole = [".0", ".00", ",0", ",00"].iter().find_map(|zeros| text.strip_suffix(zeros));
    let whole = whole.unwrap_or(text);
    if is_digits(whole) {
        let is_exact = whole.trim_start_matches('0').len() <= MOST_DIGITS;
        return (!is_exact)
            .then_some("has more digits than a spreadsheet keeps; begin it with a word");
    }
    if text.contains("E+") && text.replace(',', ".").parse::<f64>().is_ok() {
        return Some("is one that a spreadsheet has rounded; make that column text");
    }
    let is_steady =
        text.strip_prefix('#').is_some_and(is_digits) || has_a_word(&text.to_lowercase());
    (!is_steady).then_some(
        "may be respelt by a spreadsheet as a date, a number or a formula; begin it with a word, such as `invoice`",
    )
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn has_a_word(text: &str) -> bool {
    let is_in = |list: &str, word: &str| list.split(' ').any(|it| it == word);
    // Anything else begins a formula, an error or an amount.
    if !text.starts_with(|it: char| it.is_ascii_alphanumeric()) || is_in(TRUTH_VALUES, text) {
        return false;
    }
    let words = text.split(|it: char| !it.is_ascii_alphabetic() && it != '_');
    let words = Vec::from_iter(words.filter(|it| !it.is_empty()));
    if !text.contains(|it: char| it.is_ascii_digit()) {
        return true;
    }
    let is_name =
        |word: &str| word.len() >= 3 && MONTHS_AND_DAYS.split(' ').any(|it| it.starts_with(word));
    let begins_with_a_digit = text.starts_with(|it: char| it.is_ascii_digit());
    let is_amount = |word: &str| {
        is_in(CURRENCIES, word)
            && text.replacen(word, "", 1).replace([' ', ',', '.', '-'], "").parse::<u128>().is_ok()
    };
    // No date, time or exponent begins with a mark.
    let is_mark = |place: usize, word: &str| {
        (place > 0 || begins_with_a_digit) && (is_in(MARKS, word) || word == "e")
    };
    // Digits and letters with nothing between them are an id, unless they are an exponent, an hour or a short date.
    let is_id = text.len() > 12 && words.len() > 1 && text.bytes().all(|it| it.is_ascii_hexdigit());
    is_id
        || (words.iter().enumerate())
            .any(|(place, word)| !is_name(word) && !is_amount(word) && !is_mark(place, word))
}

#[test]
fn a_reference_is_taken_only_if_no_spreadsheet_reads_a_value_in_it() {
    let steady = "7|007|120.00|999999999999999|#1001|pi_3Nk|invoice-17|INV-2027-01-10|a1|A-17|r1x|april|marketing-3|\
        march-payroll-1|may_2027|123e4567-e89b-12d3-a456-426614174000|00ff12e4|1a2e3a4e5a6e7a|Order 17|E5|T-100";
    for text in steady.split('|') {
        assert_eq!(why_unsteady(text), None, "{text}");
    }
    let unsteady = "Mar-2027|Mar-27|10-Jan-2027|Sept 5|1 de marzo|Okt 27|Monday, March 1, 2027|MARCH1|2027-01-10|1/2|\
        2027-001|2027-01-10T12:30:00Z|12:30|1 PM|9a|12345.10|1,000|1 000|1e5|12E45|1.2E+17|5%|$5|-5|+5|(5)|=A1|@x|#N/A|\
        true|FALSE|1234567890123456|R100|100 kr|März|it's|a\nb|0.5|1 1/2";
    for text in unsteady.split('|') {
        assert!(why_unsteady(text).is_some(), "{text}");
    }
}
