//! Reads a CSV file of deposits, as a spreadsheet saves it. One bad row fails the whole file.
//!
//! A row that could be read in two ways, now or once it has been saved again, is *doubtful*. It is never issued. But an
//! earlier release may have issued it, and to respell it would then pay it twice. So it counts as bad only if the
//! judge does not have it.

use std::collections::HashMap;

use anyhow::{Context, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use rayon::prelude::*;
use tollgate_protocol::{Credits, Expiry, PartyKey, Payment, Reference};

use super::file_references::why_unsteady;

/// So many bad rows are named.
const NAMED_ROWS: usize = 5;

#[derive(Debug, PartialEq)]
pub struct Row {
    pub line: u64,
    /// It is given its expiry when it is sent.
    pub payment: Payment,
    /// Why it is doubtful, if it is.
    pub doubt: Option<String>,
    /// Whether it is named by its key, though another column may hold its reference.
    pub may_be_misnamed: bool,
    /// The reference that earlier releases gave it, if that is another.
    pub earlier: Option<Reference>,
}

/// In a file with no references, only columns of these names are sure to hold none.
const HARMLESS_COLUMNS: [&str; 12] = [
    "name",
    "first name",
    "last name",
    "user",
    "customer",
    "company",
    "email",
    "e-mail",
    "note",
    "notes",
    "comment",
    "comments",
];

/// The place of each column that is read.
struct Columns {
    key: usize,
    credits: usize,
    reference: Option<usize>,
    count: usize,
    /// The names of all, if there is a header.
    names: StringRecord,
    has_commas: bool,
}

impl Row {
    /// Its line and its doubt, if it has one.
    pub fn flaw(&self) -> Option<String> {
        Some(format!("line {}: {}", self.line, self.doubt.as_ref()?))
    }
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
    let parsed = Vec::from_par_iter(records.par_iter().map(|it| columns.row(it, round)));
    let (mut rows, mut flaws, mut lines) = (vec![], vec![], HashMap::new());
    for (&(line, _), row) in records.iter().zip(parsed) {
        match row {
            Err(why) => flaws.push(format!("line {line}: {why}")),
            Ok(row) => match lines.insert(row.payment.reference, line) {
                None => rows.push(row),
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
    let has_commas = delimiter == b',';
    let is_key = |cell: &str| cell.parse::<PartyKey>().is_ok();
    // Whatever stands above the header is a title, unless it has a key.
    for (place, (line, record)) in records.iter().enumerate() {
        if record.iter().any(is_key) {
            let is_pair = record.len() >= 2 && record.iter().skip(2).all(str::is_empty);
            let is_bare = place == 0 && is_key(&record[0]) && is_pair;
            let names = StringRecord::new();
            let columns =
                Columns { key: 0, credits: 1, reference: None, count: 2, names, has_commas };
            return Ok(is_bare.then_some((columns, records)));
        }
        if let Some(columns) = Columns::of(record, has_commas)? {
            ensure!(!record.iter().any(has_key), "line {line}: a quote is not closed");
            return Ok(Some((columns, records.split_off(place + 1))));
        }
    }
    Ok(None)
}

impl Columns {
    fn of(header: &StringRecord, has_commas: bool) -> anyhow::Result<Option<Self>> {
        let find = |names: &[&str]| {
            let is_named = |cell: &str| names.iter().any(|name| cell.eq_ignore_ascii_case(name));
            let mut places = (0..header.len()).filter(|&place| is_named(&header[place]));
            let first = places.next();
            ensure!(places.next().is_none(), "two columns are called {}", names.join(" or "));
            Ok(first)
        };
        let places = find(&["key"])?.zip(find(&["credits", "amount"])?);
        let (reference, count) = (find(&["reference"])?, header.len());
        Ok(places.map(|(key, credits)| Self {
            key,
            credits,
            reference,
            count,
            names: header.clone(),
            has_commas,
        }))
    }

    fn row(
        &self,
        (line, record): &(u64, StringRecord),
        round: Option<&str>,
    ) -> anyhow::Result<Row> {
        let payment = self.payment(record, round)?;
        let unsteady = self
            .reference
            .map(|place| &record[place])
            .and_then(|text| Some(format!("its reference `{text:.70}` {}", why_unsteady(text)?)));
        let doubt = self.split_number(record, round, payment);
        let unread = self.unread_reference(record, round);
        let may_be_misnamed = unread.is_some();
        let doubt = doubt.or(unsteady).or(unread);
        let earlier = round.map(|round| of_round(round, payment.to));
        Ok(Row {
            line: *line,
            payment,
            doubt,
            may_be_misnamed,
            earlier: earlier.filter(|it| *it != payment.reference),
        })
    }

    /// Finds two cells that may be one number with a comma in it, if the row would then be another `payment`.
    fn split_number(
        &self,
        record: &StringRecord,
        round: Option<&str>,
        payment: Payment,
    ) -> Option<String> {
        let digits = |place: usize| {
            let cell = record.get(place).unwrap_or_default();
            let whole = cell.split('.').next().unwrap_or(cell);
            if whole.bytes().all(|byte| byte.is_ascii_digit()) { whole.len() } else { 0 }
        };
        let is_split = |&place: &usize| {
            // Some countries group by two digits, above the last three.
            let has_group =
                digits(place + 1) == 3 || (digits(place + 1), digits(place + 2)) == (2, 3);
            let is_head = (1..=3).contains(&digits(place)) && !record[place].contains('.');
            let changes_it = || {
                let mut cells = Vec::from_iter(record.iter().map(str::to_owned));
                let group = cells.remove(place + 1);
                cells[place] += &group;
                self.payment(&cells.into(), round).is_ok_and(|other| other != payment)
            };
            is_head && has_group && (place == self.credits || changes_it())
        };
        let last_read = self.reference.unwrap_or(0).max(self.credits);
        let place = (0..=last_read).find(is_split).filter(|_| self.has_commas)?;
        let (head, group) = (&record[place], &record[place + 1]);
        Some(format!(
            "`{head},{group}` may be one number; write that with no separators, or else the first as `{head}.00`"
        ))
    }

    /// Finds a column that may hold the row's reference under another name. A `round` says that none should.
    fn unread_reference(&self, record: &StringRecord, round: Option<&str>) -> Option<String> {
        let may_be_one = |&(place, name): &(usize, &str)| {
            let name = name.to_lowercase();
            let is_harmless =
                HARMLESS_COLUMNS.contains(&&*name) || round.is_some() && !name.contains("ref");
            !is_harmless
                && ![self.key, self.credits].contains(&place)
                && record.get(place).is_some_and(|cell| !cell.is_empty())
        };
        let (_, name) =
            self.names.iter().enumerate().find(may_be_one).filter(|_| self.reference.is_none())?;
        Some(format!(
            "the column `{name:.30}` may hold references; if it does, call it `reference`, and otherwise `note`"
        ))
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
            None => of_round(Reference::plain(round.unwrap_or("csv")), to),
            Some("") => bail!("its reference is empty"),
            Some(text) => Reference::of(text),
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

fn of_round(round: &str, to: PartyKey) -> Reference {
    Reference::of(&format!("{round}\n{to}"))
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
        let rows = parse(bytes, round).unwrap();
        assert_eq!(rows.iter().find_map(Row::flaw), None);
        rows.iter().map(|row| row.payment).collect()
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
        assert_eq!(payments(filled("<a>,5,\n<b>,6,").as_bytes(), None), first);
        assert_eq!(payments(filled("key;credits;Note\n<b>;6;500").as_bytes(), None), first[1..]);
        let of_round =
            |round| payments(filled("key,credits,plan\n<b>,6,pro").as_bytes(), Some(round));
        assert_eq!(of_round("01"), of_round("1"));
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
            ("key,credits,\"name\n<a>,1,\"Ann\"\n<b>,1,Bo", "line 1: a quote is not closed"),
            ("key,credits,reference,note\n<a>,2,500,invoice-17", "line 2: `2,500` may be one"),
            ("key,credits,note\n<a>,1,000", "line 2: `1,000` may be one"),
            ("key,credits,reference\n<a>,1,000.00", "line 2: `1,000.00` may be one"),
            ("key,credits,name,note\n<a>,2,50,000", "line 2: `2,50` may be one"),
            ("key,name,credits,note\n<a>,2,500,70", "line 2: `2,500` may be one"),
            ("Key,Credits,Reference ID\n<a>,100,pi_1", "line 2: the column `Reference ID`"),
            ("key,credits,\n<a>,100,pi_1", "line 2: the column ``"),
            ("key,credits,reference\n<a>,1,Mar-2027", "line 2: its reference `Mar-2027` may"),
            ("key,credits,amount\n<a>,1,2", "two columns"),
            ("<a>,1,000", "needs a header"),
            ("who,much\n<a>,1", "needs a header"),
            ("", "needs a header"),
        ] {
            let error = match parse(filled(text).as_bytes(), None) {
                Ok(rows) => rows.iter().find_map(Row::flaw).expect(text),
                Err(error) => error.to_string(),
            };
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
