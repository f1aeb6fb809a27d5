//! TLS to a database, over a socket that is read in large steps.

use std::convert::Infallible;

use tokio::io::BufReader;
use tokio_postgres::Socket;
use tokio_postgres::tls::{MakeTlsConnect, TlsConnect};

/// rustls asks for 4 KiB at a time, which would be 500 system calls for one returning guardian.
const READ_BYTES: usize = 64 << 10;

pub struct Buffered<Tls>(pub Tls);

impl<Tls: MakeTlsConnect<BufReader<Socket>, Error = Infallible>> MakeTlsConnect<Socket>
    for Buffered<Tls>
{
    type Stream = Tls::Stream;
    type TlsConnect = Buffered<Tls::TlsConnect>;
    type Error = Infallible;

    fn make_tls_connect(&mut self, host: &str) -> Result<Self::TlsConnect, Infallible> {
        self.0.make_tls_connect(host).map(Buffered)
    }
}

impl<Tls: TlsConnect<BufReader<Socket>>> TlsConnect<Socket> for Buffered<Tls> {
    type Stream = Tls::Stream;
    type Error = Tls::Error;
    type Future = Tls::Future;

    fn connect(self, socket: Socket) -> Self::Future {
        self.0.connect(BufReader::with_capacity(READ_BYTES, socket))
    }
}
