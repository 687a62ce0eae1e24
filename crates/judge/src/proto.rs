//! The messages between replicas.

#![expect(clippy::too_many_lines, reason = "generated from peer.proto")]

tonic::include_proto!("tollgate.peer");
