//! A list that nearly always has one item, and holds that in place.
//!
//! A storm's disputes do not fit the processor's caches, so every pointer that a move follows costs
//! it more than all its arithmetic.

use std::io;
use std::ops::{Deref, DerefMut};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

pub(crate) struct InlineVec<T>(SmallVec<[T; 1]>);

impl<T> Default for InlineVec<T> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T> From<T> for InlineVec<T> {
    fn from(only: T) -> Self {
        Self([only].into())
    }
}

impl<T> Deref for InlineVec<T> {
    type Target = SmallVec<[T; 1]>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T> DerefMut for InlineVec<T> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<T: BorshSerialize> BorshSerialize for InlineVec<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self[..].serialize(writer)
    }
}

impl<T: BorshDeserialize> BorshDeserialize for InlineVec<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(|items| match <[T; 1]>::try_from(items) {
            Ok(only) => Self(only.into()),
            Err(items) => Self(SmallVec::from_vec(items)),
        })
    }
}
