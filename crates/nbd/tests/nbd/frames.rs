//! Malformed and unusual frames.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use wakedisk_block::{BlockDevice, FaultyDevice, MAX_PAYLOAD_SIZE, MemoryDevice};
use wakedisk_nbd::protocol::*;

use crate::fixture::*;

const SIZE: u64 = 1 << 30;

#[tokio::test]
async fn answers_invalid_requests_and_continues() {
    let fixture = Fixture::new(FaultyDevice::new(SIZE));
    let mut stream = fixture.connect_raw().await;
    for (command, flags, offset, length, expected) in [
        (CMD_READ, 0, SIZE - 1, 2, EINVAL),
        (CMD_READ, 0, u64::MAX, 2, EINVAL),
        (CMD_READ, 0, 0, 0, EINVAL),
        (CMD_READ, 0, 0, MAX_PAYLOAD_SIZE + 1, EINVAL),
        (CMD_WRITE, 0, SIZE, 512, ENOSPC),
        (CMD_WRITE, 0, SIZE - 1, MIB, ENOSPC),
        (CMD_WRITE, 1 << 9, 0, 512, EINVAL),
        (CMD_TRIM, 0, SIZE, 1, EINVAL),
        (CMD_WRITE_ZEROES, 0, 0, u32::MAX as usize, ENOSPC),
        (CMD_BLOCK_STATUS, 0, 0, 512, EINVAL),
        (99, 0, 0, 512, EINVAL),
    ] {
        let payload = vec![1; if command == CMD_WRITE { length } else { 0 }];
        stream.write_all(&[encode_request(command, flags, offset, length), payload].concat()).await.unwrap();
        assert_eq!(read_error_code(&mut stream).await, expected, "command={command} offset={offset} length={length}");
    }
    assert_eq!(fixture.device.started_count(), 0);
    stream.write_all(&encode_request(CMD_FLUSH, 0, 0, 0)).await.unwrap();
    assert_eq!(read_error_code(&mut stream).await, 0);
}

#[tokio::test]
async fn disconnects_when_framing_is_lost() {
    let fixture = Fixture::new(MemoryDevice::new(SIZE));
    let mut stream = fixture.connect_raw().await;
    stream.write_all(&[0xff; Request::SIZE]).await.unwrap();
    assert!(stream.read_u8().await.is_err());

    let mut stream = fixture.connect_raw().await;
    stream.write_all(&encode_request(CMD_WRITE, 0, 0, MAX_PAYLOAD_SIZE + 1)).await.unwrap();
    assert_eq!(read_error_code(&mut stream).await, EINVAL);
    assert!(stream.read_u8().await.is_err());
    fixture.connect().await.flush().await.unwrap();
}

#[tokio::test]
async fn accepts_frames_that_arrive_bytewise() {
    let fixture = Fixture::new(MemoryDevice::new(SIZE));
    let mut stream = fixture.connect_raw().await;
    for byte in [encode_request(CMD_WRITE, 0, 4095, 3), b"abc".to_vec(), encode_request(CMD_READ, 0, 4095, 4)].concat()
    {
        stream.write_u8(byte).await.unwrap();
        tokio::task::yield_now().await;
    }
    assert_eq!((read_error_code(&mut stream).await, read_error_code(&mut stream).await), (0, 0));
    assert_eq!(&stream.read_u32().await.unwrap().to_be_bytes(), b"abc\0");
}

#[tokio::test]
async fn answers_invalid_options_and_continues() {
    let fixture = Fixture::new(MemoryDevice::new(SIZE));
    let mut stream = fixture.connect_negotiating().await;
    for (option, data, expected) in [
        (5, &[][..], REP_ERR_UNSUP),
        (OPT_LIST, &[1], REP_ERR_INVALID),
        (OPT_GO, &[], REP_ERR_INVALID),
        (OPT_GO, &[0xff; 6], REP_ERR_INVALID),
        (OPT_GO, b"\0\0\0\x04disk\0\x01", REP_ERR_INVALID),
        (OPT_INFO, b"\0\0\0\x01x\0\0", REP_ERR_UNKNOWN),
        (OPT_SET_META_CONTEXT, b"\0\0\0\x04disk\0\0\0\0", REP_ERR_INVALID),
        (OPT_LIST_META_CONTEXT, b"\0\0\0\x04disk\xff\xff\xff\xff", REP_ERR_INVALID),
        (OPT_STRUCTURED_REPLY, &[], REP_ACK),
        (OPT_GO, &[0; 20_000], REP_ERR_TOO_BIG),
    ] {
        stream.write_all(&encode_option(option, data)).await.unwrap();
        assert_eq!((stream.read_u64().await.unwrap(), stream.read_u32().await.unwrap()), (OPTION_REPLY_MAGIC, option));
        assert_eq!(stream.read_u32().await.unwrap(), expected, "option={option} data_length={}", data.len());
        let message_length = stream.read_u32().await.unwrap();
        stream.read_exact(&mut vec![0; message_length as usize]).await.unwrap();
    }
    assert!(stream.read_u8().await.is_err());
}
