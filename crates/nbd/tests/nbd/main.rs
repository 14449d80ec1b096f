//! Tests of the NBD server and client, against each other and against other implementations.

mod connections;
mod fixture;
mod frames;
mod fuzz;
mod requests;
mod tools;
