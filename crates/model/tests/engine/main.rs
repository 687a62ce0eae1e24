//! The specification against the mathematics, and the engine, routines and replays against it.

mod agreement;
mod arithmetic;
mod blocks;
mod byte_inputs;
mod cases;
mod devices;
mod faulty;
mod fidelity;
mod files;
mod hand_over;
mod passes;
mod past;
mod prefixes;
mod replay;
mod routines;
mod runs;
mod sampling;
mod scoring;
mod seeded;
mod sizes;
mod steering;
mod threads;
