//! A table of tokens' spellings, under a Merkle root. A claim shows only the pages that its output needs.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_merkle::{Domain, parent};
use tollgate_meter::{Unit, charge};

use super::search::{TokenKind, read_at_most};
use crate::steps::{STEP_BYTES, Steps};
use crate::{Root, Token};

const PAGE: Domain = Domain::new("tollgate stop page");
pub const PAGE_TOKENS: usize = 256;
const MAX_HEIGHT: u8 = 11;
const MAX_PAGES: usize = 1 << MAX_HEIGHT;
const KINDS: [TokenKind; 4] =
    [TokenKind::Text, TokenKind::Control, TokenKind::Opening, TokenKind::Closing];

/// The subtrees that make up a perfect tree of pages, from left to right.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Table(#[borsh(deserialize_with = "read_at_most::<_, MAX_PAGES>")] Vec<Part>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Part {
    /// At most 4 KiB, or nothing if it lists no token:
    /// 1. A byte for the number of tokens, less one.
    /// 2. The lowest byte of each, in ascending order.
    /// 3. A byte for each, that numbers its spelling.
    /// 4. Two `u16` for each spelling: where in the page it begins, and four times its length plus its kind.
    /// 5. The spellings.
    ///
    /// Any bytes are a page. A token that cannot be looked up is not listed.
    Page(Vec<u8>),
    Hidden {
        height: u8,
        root: Root,
    },
}

/// The tokens of one page that have each spelling.
pub type Groups = BTreeMap<(TokenKind, Vec<u8>), Vec<u8>>;

impl Part {
    fn height(&self) -> u8 {
        match *self {
            Self::Page(_) => 0,
            Self::Hidden { height, .. } => height,
        }
    }

    fn root(&self, steps: &mut Steps) -> Root {
        match self {
            Self::Page(bytes) => {
                steps.make_room(bytes.len().max(size_of::<[Root; 2]>()));
                PAGE.hash(bytes)
            }
            Self::Hidden { root, .. } => *root,
        }
    }
}

impl Table {
    pub fn new(pages: impl Iterator<Item = Groups>) -> Self {
        let mut parts = Vec::from_iter(pages.map(|groups| Part::Page(write_page(&groups))));
        let mut width = parts.len();
        while width > 0 && !width.is_power_of_two() {
            let height = width.trailing_zeros() as u8;
            parts.push(Part::Hidden { height, root: Root::default() });
            width += 1 << height;
        }
        Self(parts)
    }

    /// Whether the parts are within their limits, and make up one tree. The other methods assume so.
    pub fn is_sound(&self) -> bool {
        charge(Unit::CodedByte, 32 * self.0.len());
        let is_small = |part: &Part| match part {
            Part::Page(bytes) => bytes.len() <= STEP_BYTES,
            Part::Hidden { height, .. } => *height <= MAX_HEIGHT,
        };
        self.0.iter().all(is_small)
            && self.placed().all(|(place, part)| place.is_multiple_of(1 << part.height()))
            && self.width().is_power_of_two()
            && self.width() <= MAX_PAGES
    }

    /// Whether it hides no token below `vocabulary`.
    pub fn shows_all_below(&self, vocabulary: u32) -> bool {
        let pages = self.0.iter().take_while(|part| matches!(part, Part::Page(_))).count();
        pages * PAGE_TOKENS >= vocabulary as usize
    }

    /// What it takes in memory, beyond its encoding.
    pub fn overhead_bytes(&self) -> usize {
        self.0.capacity() * size_of::<Part>()
    }

    pub fn root(&self, steps: &mut Steps) -> Root {
        self.showing(|_| false, steps).0[0].root(steps)
    }

    /// The one smallest table with the same root that shows these `tokens`.
    pub fn pruned_to(&self, tokens: &[Token], steps: &mut Steps) -> Self {
        let is_needed = pages_of(tokens, steps);
        self.showing(|page| is_needed[page], steps)
    }

    /// Whether [pruning](Self::pruned_to) would leave it as it is.
    pub fn is_pruned_to(&self, tokens: &[Token], steps: &mut Steps) -> bool {
        let is_needed = pages_of(tokens, steps);
        steps.make_room(2 * self.0.len());
        charge(Unit::CodedByte, 8 * self.0.len());
        let mut hidden_before = None;
        self.placed().all(|(place, part)| match *part {
            Part::Page(_) => {
                hidden_before = None;
                is_needed[place]
            }
            Part::Hidden { height, .. } => {
                hidden_before.replace(height) != Some(height) || place >> height & 1 == 0
            }
        })
    }

    fn showing(&self, is_needed: impl Fn(usize) -> bool, steps: &mut Steps) -> Self {
        let mut parts = vec![];
        for (place, part) in self.placed() {
            if matches!(part, Part::Page(_)) && is_needed(place) {
                parts.push(part.clone());
                continue;
            }
            charge(Unit::CodedByte, 32);
            let mut height = part.height();
            let mut root = part.root(steps);
            while let Some(&Part::Hidden { height: left_height, root: left }) = parts.last()
                && left_height == height
                && place >> height & 1 == 1
            {
                steps.make_room(size_of::<[Root; 2]>());
                parts.pop();
                root = parent(&left, &root);
                height += 1;
            }
            parts.push(Part::Hidden { height, root });
        }
        Self(parts)
    }

    fn width(&self) -> usize {
        self.0.iter().map(|part| 1 << part.height()).sum()
    }

    /// Each part, after the number of its first page.
    fn placed(&self) -> impl Iterator<Item = (usize, &Part)> {
        self.0.iter().scan(0, |next, part| {
            Some((std::mem::replace(next, *next + (1 << part.height())), part))
        })
    }
}

/// What a table says of a token.
pub enum Entry<'a> {
    Listed(TokenKind, &'a [u8]),
    Unlisted,
    Hidden,
}

/// For each page of one table, the place of the part that begins with it.
pub struct Index(Vec<Option<u16>>);

impl Index {
    pub fn new(table: &Table) -> Self {
        let mut parts = vec![None; table.width()];
        charge(Unit::CodedByte, parts.len() + 8 * table.0.len());
        for ((place, _), index) in table.placed().zip(0..) {
            parts[place] = Some(index);
        }
        Self(parts)
    }

    pub fn entry<'a>(&self, table: &'a Table, token: Token) -> Entry<'a> {
        let part = self.0.get(token as usize / PAGE_TOKENS).copied().flatten();
        match part.map(|part| &table.0[usize::from(part)]) {
            Some(Part::Page(page)) => look_up(page, token as u8).unwrap_or(Entry::Unlisted),
            Some(Part::Hidden { .. }) | None => Entry::Hidden,
        }
    }
}

fn pages_of(tokens: &[Token], steps: &mut Steps) -> [bool; MAX_PAGES] {
    let mut is_needed = [false; MAX_PAGES];
    for tokens in tokens.chunks(crate::STEP_TOKENS) {
        steps.make_room(size_of_val(tokens));
        charge(Unit::CodedByte, tokens.len());
        tokens.iter().for_each(|&it| is_needed[it as usize / PAGE_TOKENS % MAX_PAGES] = true);
    }
    is_needed
}

fn write_page(groups: &Groups) -> Vec<u8> {
    let numbered = groups.values().zip(0..=u8::MAX);
    let numbers = BTreeMap::from_iter(
        numbered.flat_map(|(tokens, number)| tokens.iter().map(move |&it| (it, number))),
    );
    let Some(more) = numbers.len().checked_sub(1) else { return vec![] };
    let mut page = vec![more as u8];
    page.extend(numbers.keys().chain(numbers.values()));
    let mut start = page.len() + 4 * groups.len();
    for (kind, spelling) in groups.keys() {
        let fields = [start, 4 * spelling.len() + *kind as usize];
        page.extend(fields.into_iter().flat_map(|it| (it as u16).to_le_bytes()));
        start += spelling.len();
    }
    page.extend(groups.keys().flat_map(|(_, spelling)| spelling));
    page
}

fn look_up(page: &[u8], low_byte: u8) -> Option<Entry<'_>> {
    let count = usize::from(*page.first()?) + 1;
    let (tokens, rest) = page[1..].split_at_checked(count)?;
    let (numbers, spellings) = rest.split_at_checked(count)?;
    // The library's binary search does not say what it gives for a list that is out of order.
    let place = (0..u8::BITS).rev().fold(0, |place, bit| {
        let further = place | 1 << bit;
        if tokens.get(further).is_some_and(|&it| it <= low_byte) { further } else { place }
    });
    let number = (tokens[place] == low_byte).then_some(usize::from(numbers[place]))?;
    let fields = u32::from_le_bytes(*spellings.as_chunks().0.get(number)?) as usize;
    let spelling = page.get(fields & 0xffff..)?.get(..fields >> 18)?;
    Some(Entry::Listed(KINDS[fields >> 16 & 3], spelling))
}
