//! Buyers and servers, honest and not, before a real judge.

mod api;
mod buying;
mod dawdling;
mod freeloading;
mod memory;
mod rogue;
mod routing;
mod selling;
mod square;
