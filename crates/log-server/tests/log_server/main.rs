//! Tests of the log server.

mod fixture;
mod journal;
mod network;
