//! A file in memory that a host shares with one client, for the body of a large frame.
//!
//! A socket takes a large frame only as fast as its other end reads, and that process may be
//! suspended. A body is whole on the tray before its length is sent, so nobody waits amid one.
//! Calls and replies alternate, so one tray serves both.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};

use super::LENGTH_BYTES;
use crate::failure::{About, Result};

/// A longer body is large. This much fits in a socket's buffer.
pub const SMALL_BYTES_MAX: usize = 16 << 10;

/// Its memory is freed once both ends have dropped it.
pub struct Tray(File);

impl Tray {
    pub fn new() -> io::Result<Self> {
        Ok(Self(memfd_create("kinfold-tray", MemfdFlags::CLOEXEC)?.into()))
    }

    /// Passes the tray, with one byte, on a socket whose buffer has room.
    pub fn send(&self, socket: impl AsFd) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (files, mut control) = ([self.0.as_fd()], SendAncillaryBuffer::new(&mut space));
        control.push(SendAncillaryMessage::ScmRights(&files));
        sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
        Ok(())
    }

    /// Waits for the tray that the other end sends.
    pub fn receive(socket: impl AsFd) -> io::Result<Self> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        retry_on_intr(|| {
            let flags = RecvFlags::CMSG_CLOEXEC;
            recvmsg(&socket, &mut [IoSliceMut::new(&mut [0])], &mut control, flags)
        })?;
        let file = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut files) => files.next(),
            _ => None,
        });
        Ok(Self(file.ok_or(io::ErrorKind::UnexpectedEof)?.into()))
    }

    /// Takes the body of `frame` if it is large, and returns what is left for the socket.
    pub fn load(&self, frame: Vec<u8>) -> Result<Vec<u8>> {
        let (length, body) = frame.split_at(LENGTH_BYTES);
        if body.len() <= SMALL_BYTES_MAX {
            return Ok(frame);
        }
        self.0.write_all_at(body, 0).about("cannot put a message in shared memory")?;
        Ok(length.to_vec())
    }

    /// Reads the large body whose length has come.
    pub fn unload(&self, body: &mut [u8]) -> Result<()> {
        self.0.read_exact_at(body, 0).map_err(super::garbled)
    }
}
