//! Finding the records in a stream of bytes, without keeping it.

/// Follows records that each have a header of a fixed size, which gives the length of the rest.
pub struct Framing {
    header: Vec<u8>,
    to_skip: usize,
    /// The length that a header gives, once it is whole.
    length_in: fn(&[u8]) -> Option<u32>,
}

impl Framing {
    /// gRPC's messages: a flag, and a length of four bytes.
    pub fn grpc() -> Self {
        let length_in = |header: &[u8]| match *header {
            [_, a, b, c, d] => Some(u32::from_be_bytes([a, b, c, d])),
            _ => None,
        };
        Self { header: Vec::new(), to_skip: 0, length_in }
    }

    /// HTTP/2's frames, after the client's preface: a length of three bytes, and six bytes more.
    pub fn http2() -> Self {
        let length_in = |header: &[u8]| match *header {
            [a, b, c, _, _, _, _, _, _] => Some(u32::from_be_bytes([0, a, b, c])),
            _ => None,
        };
        Self { header: Vec::new(), to_skip: 24, length_in }
    }

    /// The same from a server, which sends no preface.
    pub fn http2_from_server() -> Self {
        Self { to_skip: 0, ..Self::http2() }
    }

    /// The length of each record that the next `bytes` announce. All of them must be taken.
    pub fn lengths_in(&mut self, bytes: &[u8]) -> impl Iterator<Item = usize> {
        self.records_in(bytes).map(|(length, _)| length)
    }

    /// The type of each HTTP/2 frame that the next `bytes` announce. All of them must be taken.
    pub fn types_in(&mut self, bytes: &[u8]) -> impl Iterator<Item = u8> {
        self.records_in(bytes).map(|(_, fourth_byte)| fourth_byte)
    }

    fn records_in(&mut self, mut bytes: &[u8]) -> impl Iterator<Item = (usize, u8)> {
        std::iter::from_fn(move || {
            loop {
                let skipped = self.to_skip.min(bytes.len());
                self.to_skip -= skipped;
                bytes = &bytes[skipped..];
                self.header.push(*bytes.split_off_first()?);
                if let Some(length) = (self.length_in)(&self.header) {
                    let fourth_byte = self.header[3];
                    self.header.clear();
                    self.to_skip = length as usize;
                    return Some((self.to_skip, fourth_byte));
                }
            }
        })
    }
}

#[test]
fn a_length_is_seen_wherever_the_stream_is_cut() {
    let stream = [&[0, 0, 0, 0, 2, 9, 9][..], &[0, 0, 0, 0, 0], &[0, 0, 1, 0, 0, 9, 9]].concat();
    for size in 1..=stream.len() {
        let (mut framing, mut lengths) = (Framing::grpc(), Vec::new());
        stream.chunks(size).for_each(|bytes| lengths.extend(framing.lengths_in(bytes)));
        assert_eq!(lengths, [2, 0, 1 << 16]);
    }
}
