//! Reads a CSV file of deposits, as a spreadsheet saves it. One bad row fails the whole file.

use std::collections::HashMap;

use anyhow::{Context, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use rayon::prelude::*;
use tollgate_protocol::{Credits, Expiry, PartyKey, Payment, Reference};

/// So many bad rows are named.
const NAMED_ROWS: usize = 5;

#[derive(Debug, PartialEq)]
pub struct Row {
    pub line: u64,
    /// It is given its expiry when it is sent.
    pub payment: Payment,
}

/// The place of each column that is read. Any others are ignored.
struct Columns {
    key: usize,
    credits: usize,
    reference: Option<usize>,
    count: usize,
}

/// In a file with no references, a row is named by its key and by `round`.
pub fn parse(bytes: &[u8], round: Option<&str>) -> anyhow::Result<Vec<Row>> {
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let (columns, records) = (b",;\t".iter())
        .find_map(|&delimiter| table(&text, delimiter).transpose())
        .context("it needs a header with the columns `key` and `credits`")??;
    ensure!(
        round.is_none() || columns.reference.is_none(),
        "its rows have references of their own, so leave out --reference"
    );
    let parsed = Vec::from_par_iter(records.par_iter().map(|it| columns.payment(&it.1, round)));
    let (mut rows, mut flaws, mut lines) = (vec![], vec![], HashMap::new());
    for (&(line, _), payment) in records.iter().zip(parsed) {
        match payment {
            Err(why) => flaws.push(format!("line {line}: {why}")),
            Ok(payment) => match lines.insert(payment.reference, line) {
                None => rows.push(Row { line, payment }),
                Some(first) => flaws.push(format!(
                    "line {line} repeats line {first}; give each payment a reference of its own"
                )),
            },
        }
    }
    ensure!(flaws.is_empty(), "{}", summarise(&flaws));
    Ok(rows)
}

/// The first few `flaws`, and how many more there are.
pub fn summarise(flaws: &[String]) -> String {
    let named = flaws[..flaws.len().min(NAMED_ROWS)].join("; ");
    match flaws.len().saturating_sub(NAMED_ROWS) {
        0 => named,
        more => format!("{named}; and {more} more rows"),
    }
}

type Records = Vec<(u64, StringRecord)>;

/// The columns, and the rows of data with their lines. None unless `delimiter` makes a table of `text`.
fn table(text: &str, delimiter: u8) -> anyhow::Result<Option<(Columns, Records)>> {
    let mut reader = ReaderBuilder::new();
    reader.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
    let mut records = vec![];
    for record in reader.from_reader(text.as_bytes()).into_records() {
        let record = record?;
        // A record's position is before the empty lines above it.
        let start = record.position().expect("a reader gives every record one");
        let rest = &text.as_bytes()[start.byte() as usize..];
        let line = start.line() + rest.iter().take_while(|&&byte| byte == b'\n').count() as u64;
        if record.iter().any(|cell| !cell.is_empty()) {
            records.push((line, record));
        }
    }
    let is_key = |cell: &str| cell.parse::<PartyKey>().is_ok();
    // Whatever stands above the header is a title, unless it has a key.
    for (place, (_, record)) in records.iter().enumerate() {
        if record.iter().any(is_key) {
            let is_bare = place == 0 && is_key(&record[0]) && record.len() == 2;
            let columns = Columns { key: 0, credits: 1, reference: None, count: 2 };
            return Ok(is_bare.then_some((columns, records)));
        }
        if let Some(columns) = Columns::of(record)? {
            return Ok(Some((columns, records.split_off(place + 1))));
        }
    }
    Ok(None)
}

impl Columns {
    fn of(header: &StringRecord) -> anyhow::Result<Option<Self>> {
        let find = |names: &[&str]| {
            let is_named = |cell: &str| names.iter().any(|name| cell.eq_ignore_ascii_case(name));
            let mut places = (0..header.len()).filter(|&place| is_named(&header[place]));
            let first = places.next();
            ensure!(places.next().is_none(), "two columns are called {}", names.join(" or "));
            Ok(first)
        };
        let places = find(&["key"])?.zip(find(&["credits", "amount"])?);
        let (reference, count) = (find(&["reference"])?, header.len());
        Ok(places.map(|(key, credits)| Self { key, credits, reference, count }))
    }

    fn payment(&self, record: &StringRecord, round: Option<&str>) -> anyhow::Result<Payment> {
        ensure!(
            record.iter().skip(self.count).all(str::is_empty),
            "it has more cells than there are columns; write credits with no separators"
        );
        // An open quote takes in the rows below it.
        ensure!(
            !record.iter().any(|cell| cell.lines().skip(1).any(has_key)),
            "a quote is not closed"
        );
        let cell = |place| record.get(place).unwrap_or_default();
        ensure!(
            record.len() <= self.count
                || cell(self.credits + 1).len() != 3
                || cell(self.credits + 1).parse::<u16>().is_err(),
            "it has more cells than there are columns; write credits with no separators"
        );
        let key = cell(self.key);
        let to = key.parse().ok().with_context(|| {
            format!("`{key:.70}` is no key; a key is 64 hexadecimal digits, in a column of text")
        })?;
        super::check_typing(to)?;
        let reference = match self.reference.map(cell) {
            None => Reference::of(&format!("{}\n{to}", round.unwrap_or("csv"))),
            Some(text) => reference(text)?,
        };
        Ok(Payment { to, amount: credits(cell(self.credits))?, reference, expiry: Expiry::NEVER })
    }
}

fn has_key(text: &str) -> bool {
    text.split(|it: char| !it.is_ascii_hexdigit()).any(|word| word.len() == 64)
}

fn credits(text: &str) -> anyhow::Result<Credits> {
    // Three digits after a point or a comma might be thousands.
    let whole = [".0", ".00", ",0", ",00"].iter().find_map(|zeros| text.strip_suffix(zeros));
    match whole.unwrap_or(text).parse() {
        Ok(amount @ 1..) => Ok(Credits(amount)),
        _ => bail!("`{text:.30}` is no amount; write a whole number above 0, with no separators"),
    }
}

fn reference(text: &str) -> anyhow::Result<Reference> {
    ensure!(!text.is_empty(), "its reference is empty");
    // A reference that is spelt otherwise once the file has been saved again would be paid twice.
    ensure!(
        text.bytes().all(|byte| byte.is_ascii() && !b"'\"".contains(&byte)),
        "its reference has an accent or a quote, which an editor may respell; use plain ASCII"
    );
    let day = Vec::from_iter(text.split([' ', 'T']).next().unwrap_or(text).split(['-', '/', '.']));
    let is_date_part =
        |it: &&str| matches!(it.len(), 1 | 2 | 4) && it.parse::<u16>().is_ok_and(|it| it > 0);
    let is_date = matches!(day.len(), 2 | 3) && day.iter().all(is_date_part);
    ensure!(
        !is_date,
        "a spreadsheet may respell the reference `{text}` as a date; begin it with a letter"
    );
    let is_rounded = text.contains("E+") && text.replace(',', ".").parse::<f64>().is_ok();
    ensure!(!is_rounded, "a spreadsheet has rounded the reference `{text}`; make that column text");
    Ok(Reference::of(text))
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Identity;

    use super::*;

    /// `text` with real keys in place of `<a>` and `<b>`.
    fn filled(text: &str) -> String {
        let key = |byte| Identity::from_secret([byte; 32]).key().to_string();
        text.replace("<a>", &key(1)).replace("<b>", &key(2))
    }

    fn payments(bytes: &[u8], round: Option<&str>) -> Vec<Payment> {
        parse(bytes, round).unwrap().iter().map(|row| row.payment).collect()
    }

    #[test]
    fn a_file_reads_alike_however_a_spreadsheet_has_saved_it() {
        let clean = filled("key,credits,reference\n<a>,1000,007\n<b>,25,pi_2\n");
        let expected = payments(clean.as_bytes(), None);
        assert_eq!(Vec::from_iter(expected.iter().map(|it| it.amount.0)), [1000, 25]);
        for saved in [
            "\u{feff}key,credits,reference\r\n<a>,1000,7\r\n<b>,25,pi_2\r\n,,\r\n",
            "sep=;\rMarch;;\r\rReference;Name;Amount;KEY\r7;\"A;\nB\";1000,00;<a>\rpi_2;;25,0;<b>",
            "key\tcredits\treference\t\n <a> \t\"1000.00\"\t7\t\n<b>\t25\tpi_2\n",
        ] {
            assert_eq!(payments(filled(saved).as_bytes(), None), expected, "{saved}");
        }
        let wide = format!("\u{feff}{clean}");
        let wide = Vec::from_iter(wide.encode_utf16().flat_map(u16::to_le_bytes));
        assert_eq!(payments(&wide, None), expected);
    }

    #[test]
    fn a_row_with_no_reference_is_named_by_its_key_and_its_round_wherever_it_stands() {
        let first = payments(filled("<a>,5\n<b>,6").as_bytes(), None);
        assert_eq!(payments(filled("key,credits\n<b>,6").as_bytes(), None), first[1..]);
        assert_ne!(payments(filled("<b>,6").as_bytes(), Some("april")), first[1..]);
    }

    #[test]
    fn a_row_that_is_bad_or_could_mean_two_things_is_named() {
        for (text, expected) in [
            ("key,credits\r\n\r\n<a>,1\r\n\r\n<b>,1.000", "line 5: `1.000` is no amount"),
            ("key,credits\n<a>,1,000", "line 2: it has more cells"),
            ("key,credits\n<a>,0\n<b>,-1", "with no separators; line 3: `-1`"),
            ("key,credits\n<a>,1E+09", "line 2: `1E+09` is no amount"),
            ("key,credits\n<a>0,1", "is no key"),
            (&format!("key,credits\n{},1", "0".repeat(64)), "nobody's public key"),
            ("key,credits\n<a>,1\n<a>,2", "line 3 repeats line 2"),
            ("key,credits,reference\n<a>,1,\n", "line 2: its reference is empty"),
            ("key,credits,reference\n<a>,1,1.2E+17", "has rounded"),
            ("key,credits,reference\n<a>,1,2027-01-10", "as a date"),
            ("key,credits,reference\n<a>,1,März", "use plain ASCII"),
            ("key,credits,note\n<a>,1,000,", "line 2: it has more cells"),
            ("key,credits,name\n<a>,1,\"Ann\n<b>,1,Bo", "line 2: a quote is not closed"),
            ("key,credits,amount\n<a>,1,2", "two columns"),
            ("<a>,1,000", "needs a header"),
            ("who,much\n<a>,1", "needs a header"),
            ("", "needs a header"),
        ] {
            let error = parse(filled(text).as_bytes(), None).unwrap_err().to_string();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
