//! Between the protocol's types and their protobuf messages.
//!
//! Every conversion names all the fields of both sides, so a field that is added to one and not to
//! the other does not compile.

/// Pairs structs with messages whose fields have the same names.
macro_rules! messages {
    ($($type:ty => $message:ident { $($field:ident),* })*) => {$(
        impl Convert<proto::$message> for $type {
            fn to_proto(&self) -> proto::$message {
                proto::$message { $($field: self.$field.to_proto()),* }
            }

            fn from_proto(message: proto::$message) -> Converted<Self> {
                Ok(Self { $($field: Convert::from_proto(message.$field)?),* })
            }
        }

        required!($type => $message);
    )*};
}

/// Lets a type stand for a field that holds a message, which protobuf always makes optional.
macro_rules! required {
    ($type:ty => $message:ident) => {
        impl Convert<Option<proto::$message>> for $type {
            fn to_proto(&self) -> Option<proto::$message> {
                Some(self.to_proto())
            }

            fn from_proto(field: Option<proto::$message>) -> Converted<Self> {
                let missing = BadMessage(concat!("a ", stringify!($message), " is missing"));
                Self::from_proto(field.ok_or(missing)?)
            }
        }
    };
}

mod event;
mod log;
mod outcome;
mod query;
mod sale;
mod scalar;
#[cfg(test)]
mod tests;
mod transcript;

pub(crate) use self::transcript::to_packed_proto;

/// A message that is valid protobuf and still means nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub(crate) struct BadMessage(pub &'static str);

const UNKNOWN_CASE: BadMessage = BadMessage("a choice is missing, or is one of a later release");

type Converted<T> = Result<T, BadMessage>;

/// A type that travels as `P`.
pub(crate) trait Convert<P>: Sized {
    fn to_proto(&self) -> P;
    fn from_proto(proto: P) -> Converted<Self>;
}

impl<P, T: Convert<P>> Convert<Option<P>> for Option<T> {
    fn to_proto(&self) -> Option<P> {
        self.as_ref().map(T::to_proto)
    }

    fn from_proto(proto: Option<P>) -> Converted<Self> {
        proto.map(T::from_proto).transpose()
    }
}

impl<P, T: Convert<P>> Convert<Vec<P>> for Vec<T> {
    fn to_proto(&self) -> Vec<P> {
        self.iter().map(T::to_proto).collect()
    }

    fn from_proto(proto: Vec<P>) -> Converted<Self> {
        proto.into_iter().map(T::from_proto).collect()
    }
}

impl Convert<Option<crate::proto::AuditView>> for Box<tollgate_protocol::AuditView> {
    fn to_proto(&self) -> Option<crate::proto::AuditView> {
        (**self).to_proto()
    }

    fn from_proto(proto: Option<crate::proto::AuditView>) -> Converted<Self> {
        get(proto).map(Self::new)
    }
}

/// Shorthand for [`Convert::from_proto`], where the type is plain from the field.
fn get<P, T: Convert<P>>(proto: P) -> Converted<T> {
    T::from_proto(proto)
}
