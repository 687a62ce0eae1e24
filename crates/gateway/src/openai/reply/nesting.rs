//! Finding the end of a JSON object as its text arrives.

/// Where in a JSON object the text is.
#[derive(Clone, Copy)]
pub struct Nesting {
    pub depth: usize,
    pub is_in_string: bool,
    is_escaped: bool,
}

impl Nesting {
    pub const OPENED: Self = Self { depth: 1, is_in_string: false, is_escaped: false };

    /// None if `character` ends the object.
    pub fn after(self, character: char) -> Option<Self> {
        let Self { depth, is_in_string, is_escaped } = self;
        let depth = match character {
            '{' | '[' if !is_in_string => depth + 1,
            '}' | ']' if !is_in_string => depth - 1,
            _ => depth,
        };
        (depth > 0).then_some(Self {
            depth,
            is_in_string: is_in_string != (character == '"' && !is_escaped),
            is_escaped: is_in_string && character == '\\' && !is_escaped,
        })
    }
}
