//! Tests of the vhost-user-blk server, through libblkio and through a driver that builds arbitrary descriptors.

mod crashes;
mod driver;
mod fuzz;
mod lifecycle;
mod requests;
