//! Tests of a mounted file against the kernel. They need root.

mod privileged {
    mod fixture;
    mod mounts;
    mod requests;
}
