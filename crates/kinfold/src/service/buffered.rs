//! A socket to a database, which is read in large steps.
//!
//! PostgreSQL sends a long answer 8 KiB at a time, and each piece would wake two threads. So while such an answer
//! flows, nothing watches the socket, and it is read once a millisecond.

use std::io::{self, ErrorKind::WouldBlock, Read};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::net::sockopt::{set_socket_keepalive, set_tcp_keepidle};
use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

/// rustls asks for 4 KiB at a time, which would be 500 system calls for one returning guardian.
const READ_BYTES: usize = 64 << 10;
/// A shorter answer is never kept waiting.
const LONG_ANSWER_BYTES: usize = 64 << 10;
const NAP: Duration = Duration::from_millis(1);
const KEEPALIVE: Duration = Duration::from_secs(10);

pub type Buffered = BufReader<Napping>;

pub struct Napping {
    /// It is `None` after an error.
    socket: Option<Socket>,
    /// What has been read since the last write, and whether any of it since the last nap.
    answer_bytes: usize,
    is_flowing: bool,
}

enum Socket {
    Watched(TcpStream),
    Unwatched(std::net::TcpStream, Pin<Box<Sleep>>),
}

pub async fn dial(host: &str, port: u16) -> io::Result<Buffered> {
    let socket = TcpStream::connect((host, port)).await?;
    socket.set_nodelay(true)?;
    set_socket_keepalive(&socket, true)?;
    set_tcp_keepidle(&socket, KEEPALIVE)?;
    let socket = Some(Socket::Watched(socket));
    Ok(BufReader::with_capacity(READ_BYTES, Napping { socket, answer_bytes: 0, is_flowing: false }))
}

impl Napping {
    fn watched(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let is_unwatched = |it: &mut Socket| matches!(it, Socket::Unwatched(..));
        if let Some(Socket::Unwatched(socket, _)) = self.socket.take_if(is_unwatched) {
            self.socket = Some(Socket::Watched(TcpStream::from_std(socket)?));
        }
        match &mut self.socket {
            Some(Socket::Watched(socket)) => Ok(Pin::new(socket)),
            _ => Err(io::ErrorKind::NotConnected.into()),
        }
    }

    fn nap(&mut self) -> io::Result<()> {
        let socket = match self.socket.take().ok_or(io::ErrorKind::NotConnected)? {
            Socket::Watched(socket) => socket.into_std()?,
            Socket::Unwatched(socket, _) => socket,
        };
        self.socket = Some(Socket::Unwatched(socket, Box::pin(sleep(NAP))));
        self.is_flowing = false;
        Ok(())
    }
}

impl AsyncRead for Napping {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        loop {
            let naps = self.is_flowing && self.answer_bytes >= LONG_ANSWER_BYTES;
            if let Some(Socket::Unwatched(socket, nap)) = &mut self.socket {
                ready!(nap.as_mut().poll(context));
                match socket.read(buffer.initialize_unfilled()) {
                    Err(error) if error.kind() == WouldBlock && naps => self.nap()?,
                    Err(error) if error.kind() == WouldBlock => _ = self.watched()?,
                    read => break buffer.advance(read?),
                }
                continue;
            }
            match self.watched()?.poll_read(context, buffer) {
                Poll::Pending if naps => self.nap()?,
                read => break ready!(read)?,
            }
        }
        self.answer_bytes += room - buffer.remaining();
        self.is_flowing = true;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Napping {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.answer_bytes = 0;
        self.watched()?.poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.watched()?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn long_answers_arrive_whole_across_pauses_and_so_does_the_end() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = dial("127.0.0.1", listener.local_addr().unwrap().port()).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        let answer = Vec::from_iter((0..1_000_000).map(|it| (it % 251) as u8));
        let serve = async {
            while server.read_u8().await.unwrap() > 0 {
                for piece in answer.chunks(100_000) {
                    server.write_all(piece).await.unwrap();
                    sleep(NAP * u32::from(piece[0] % 5)).await;
                }
            }
            server.shutdown().await.unwrap();
        };
        let ask = async {
            let mut read = vec![0; answer.len()];
            for _ in 0..3 {
                client.write_u8(1).await.unwrap();
                client.read_exact(&mut read).await.unwrap();
                assert!(read == answer);
            }
            client.write_u8(0).await.unwrap();
            assert_eq!(client.read(&mut read).await.unwrap(), 0);
        };
        tokio::join!(serve, ask);
    }
}
