//! Serves one `MemoryDevice` as a block device: `kernel-devices nbd` or `kernel-devices ublk`.
//!
//! The ublk server is its best case: it answers each request on the ring's own thread, without a runtime.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Instant;

use io_uring::{IoUring, cqueue, opcode, squeue, types};
use wakedisk_block::{BlockDevice, MemoryDevice};

const SIZE: u64 = 256 << 20;
const QUEUE_DEPTH: usize = 128;
const BUFFER_SIZE: usize = 512 << 10;

fn send_control(file: &File, operation: u32, buffer: &mut [u8], data: u64) {
    let mut ring = IoUring::<squeue::Entry128, cqueue::Entry>::builder().build(4).unwrap();
    let mut command = [0; 80];
    let address = if buffer.is_empty() { 0 } else { buffer.as_mut_ptr() as u64 };
    command[4..6].copy_from_slice(&u16::MAX.to_ne_bytes());
    command[6..8].copy_from_slice(&(buffer.len() as u16).to_ne_bytes());
    command[8..16].copy_from_slice(&address.to_ne_bytes());
    command[16..24].copy_from_slice(&data.to_ne_bytes());
    let entry = opcode::UringCmd80::new(types::Fd(file.as_raw_fd()), operation).cmd(command).build();
    unsafe { ring.submission().push(&entry).unwrap() };
    ring.submit_and_wait(1).unwrap();
    assert_eq!(ring.completion().next().unwrap().result(), 0, "control operation {operation}");
}

fn serve_ublk_queue(device: &MemoryDevice) {
    let file = File::options().read(true).write(true).open("/dev/ublkc0").unwrap();
    let flags = libc::MAP_SHARED | libc::MAP_POPULATE;
    let descriptors = unsafe { libc::mmap(std::ptr::null_mut(), 4096, libc::PROT_READ, flags, file.as_raw_fd(), 0) };
    let mut ring: IoUring = IoUring::builder().setup_coop_taskrun().build(QUEUE_DEPTH as u32).unwrap();
    let mut buffers = vec![vec![0u8; BUFFER_SIZE]; QUEUE_DEPTH];
    let push = |ring: &mut IoUring, operation, tag: usize, result: i32, buffer: &[u8]| {
        let fields = [&[0, 0][..], &(tag as u16).to_ne_bytes(), &result.to_ne_bytes(), &(buffer.as_ptr() as u64).to_ne_bytes()];
        let command = opcode::UringCmd16::new(types::Fd(file.as_raw_fd()), operation).cmd(fields.concat().try_into().unwrap());
        unsafe { ring.submission().push(&command.build().user_data(tag as u64)).unwrap() };
    };
    (0..QUEUE_DEPTH).for_each(|tag| push(&mut ring, 0x20, tag, -1, &buffers[tag]));
    loop {
        let _ = ring.submit_and_wait(1);
        for tag in Vec::from_iter(ring.completion().map(|entry| entry.user_data() as usize)) {
            let [header, sector, _] = unsafe { descriptors.cast::<[u64; 3]>().add(tag).read_volatile() };
            let data = &mut buffers[tag][..(header >> 32) as usize * 512];
            match header as u8 {
                0 => assert!(device.try_read(sector * 512, data)),
                1 => assert!(device.try_write(sector * 512, data)),
                _ => {}
            }
            let length = data.len() as i32;
            push(&mut ring, 0x21, tag, length, &buffers[tag]);
        }
    }
}

fn start_ublk(device: Arc<MemoryDevice>) {
    let control = File::options().read(true).write(true).open("/dev/ublk-control").unwrap();
    let mut info = [0; 64];
    (info[0], info[2]) = (1, QUEUE_DEPTH as u8);
    info[8..12].copy_from_slice(&(BUFFER_SIZE as u32).to_ne_bytes());
    send_control(&control, 4, &mut info, 0);
    let mut parameters = [0; 40];
    // The length, the basic parameters, a volatile cache, and the block sizes.
    (parameters[0], parameters[4], parameters[8]) = (40, 1, 4);
    parameters[12..16].copy_from_slice(&[9, 12, 12, 9]);
    parameters[16..20].copy_from_slice(&(BUFFER_SIZE as u32 / 512).to_ne_bytes());
    parameters[24..32].copy_from_slice(&(SIZE / 512).to_ne_bytes());
    send_control(&control, 8, &mut parameters, 0);
    std::thread::spawn(move || serve_ublk_queue(&device));
    send_control(&control, 6, &mut [], std::process::id().into());
}

#[tokio::main]
async fn main() {
    let (device, start) = (Arc::new(MemoryDevice::new(SIZE)), Instant::now());
    let _server = if std::env::args().nth(1).unwrap() == "ublk" {
        start_ublk(device);
        None
    } else {
        let stream = wakedisk_nbd::KernelDevice::connect("prototype", SIZE).unwrap().1;
        let detached = wakedisk_export::DetachedServer { listener: None, session: Some(wakedisk_nbd::Session::from_stream(stream)) };
        Some(wakedisk_nbd::Server::start("/unused".as_ref(), "", device, Some(detached)).unwrap())
    };
    println!("created in {:?}", start.elapsed());
    std::future::pending().await
}
