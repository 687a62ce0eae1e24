//! The tags of calls in XML, wherever a text has them.

use std::ops::Range;

pub const FUNCTION: [&str; 2] = ["<function=", "</function>"];
const PARAMETER: [&str; 2] = ["<parameter=", "</parameter>"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind<'a> {
    Wrapper,
    /// The wrapper's name in pieces, from a model that has a token for it.
    QuotedWrapper,
    WrapperEnd,
    Function(&'a str),
    FunctionEnd,
    Parameter(&'a str),
    /// An ordinary `<parameter>` of an XML file, with any attributes.
    Element,
    ParameterEnd,
}

#[derive(Debug)]
pub struct Tag<'a> {
    pub kind: Kind<'a>,
    pub place: Range<usize>,
    /// Whether only white space parts it from the tag before it.
    pub follows_tag: bool,
    pub begins_line: bool,
    /// Whether it is on the line of the tag before it.
    pub shares_line: bool,
}

/// `is_token` says whether the wrapper's tag at a place counts as one.
pub fn find<'a>(
    text: &'a str,
    wrapper: &[String; 2],
    begins_line: bool,
    is_token: impl Fn(usize) -> bool,
) -> Vec<Tag<'a>> {
    let mut tags: Vec<Tag> = Vec::new();
    for (start, _) in text.match_indices('<') {
        let Some(length) = text[start + 1..].find(['<', '>', '\n']) else { break };
        let place = start..start + length + 2;
        let tag = &text[place.clone()];
        let named = |opening| tag.strip_prefix(opening)?.strip_suffix('>');
        let kind = match (named(FUNCTION[0]), named(PARAMETER[0])) {
            (Some(name), _) => Kind::Function(name),
            (_, Some(key)) => Kind::Parameter(key),
            _ if tag == wrapper[0] && is_token(start) => Kind::Wrapper,
            _ if tag == wrapper[0] => Kind::QuotedWrapper,
            _ if tag == wrapper[1] && is_token(start) => Kind::WrapperEnd,
            _ if tag == FUNCTION[1] => Kind::FunctionEnd,
            _ if tag == PARAMETER[1] => Kind::ParameterEnd,
            _ if tag == "<parameter>" || tag.starts_with("<parameter ") && !tag.ends_with("/>") => {
                Kind::Element
            }
            _ => continue,
        };
        let gap = &text[tags.last().map_or(0, |last| last.place.end)..start];
        tags.push(Tag {
            kind,
            place,
            follows_tag: !tags.is_empty() && gap.trim().is_empty(),
            shares_line: !gap.contains('\n'),
            begins_line: ends_line(gap, tags.is_empty() && begins_line),
        });
    }
    tags
}

/// Whether what follows `text` begins a line, given whether `text` does. Indentation does not count.
pub fn ends_line(text: &str, begins_line: bool) -> bool {
    text.trim_end_matches([' ', '\t']).chars().next_back().map_or(begins_line, |last| last == '\n')
}
