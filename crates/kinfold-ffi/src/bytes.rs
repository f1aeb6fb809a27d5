//! Values cross as whole blocks. UniFFI's own `Vec<u8>` is read and written one byte at a time.

use uniffi::{FfiConverter, MetadataBuffer, TypeId};

use crate::UniFfiTag;

/// `ByteArray`, `Data` or `bytes` to the app, and encoded as `Vec<u8>` is: a length, then bytes.
pub struct Bytes(pub Vec<u8>);

// SAFETY: the trait is unsafe because both sides must agree on the encoding. This declares the
// type as `Vec<u8>`, and reads and writes that encoding. It does nothing unsafe itself.
#[allow(unsafe_code)]
unsafe impl FfiConverter<UniFfiTag> for Bytes {
    uniffi::ffi_converter_rust_buffer_lift_and_lower!(UniFfiTag);

    const TYPE_ID_META: MetadataBuffer = <Vec<u8> as TypeId<UniFfiTag>>::TYPE_ID_META;

    fn write(Self(mut bytes): Self, buffer: &mut Vec<u8>) {
        let length = i32::try_from(bytes.len()).expect("a value is at most 128 MiB");
        buffer.extend_from_slice(&length.to_be_bytes());
        // Fresh memory for a large value costs more than moving it up in its own.
        if bytes.len() > buffer.len() {
            bytes.reserve_exact(buffer.len());
            bytes.splice(..0, buffer.drain(..));
            *buffer = bytes;
        } else {
            buffer.extend_from_slice(&bytes);
        }
    }

    fn try_read(buffer: &mut &[u8]) -> uniffi::Result<Self> {
        let length = usize::try_from(<i32 as FfiConverter<UniFfiTag>>::try_read(buffer)?)?;
        uniffi::check_remaining(buffer, length)?;
        let (bytes, rest) = buffer.split_at(length);
        *buffer = rest;
        Ok(Self(bytes.to_vec()))
    }
}

uniffi::derive_ffi_traits!(local Bytes);
