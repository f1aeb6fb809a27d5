//! What tells a file from its copies, and is not changed by a new mode, owner, label or name.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use itertools::Itertools;

use crate::drive::{Drive, FileSystem};
use crate::folder::Folder;

/// How a slot stores an [`Origin`]: three numbers, in little-endian.
pub(crate) type Mark = [u8; 24];

/// Copying a vault's file takes less than this.
const COPYING_NS_MAX: u64 = 40_000_000;
/// So many files are made and deleted in turn, to see whether a freed inode is used again.
const PROBES: usize = 16;

/// The origins of a file and of its folder. No hard link can be made to a folder, so a snapshot of
/// links lies in another.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub file: Origin,
    pub folder: Origin,
}

impl Place {
    pub(super) fn of(file: &File, drive: &Drive) -> io::Result<Self> {
        let mut folder = Origin::of(drive.folder()?)?;
        if drive.file_system()? == FileSystem::Overlay {
            folder.inode = 0;
        }
        Ok(Self { file: Origin::of(file)?, folder })
    }
}

/// Whether `file` was born before `folder`, and so was linked into it, as into a snapshot.
pub(crate) fn is_linked_into(file: &File, folder: &Folder) -> io::Result<bool> {
    Ok((1..birth_ns(folder.drive().folder()?)?).contains(&birth_ns(file)?))
}

/// Whether a file in `folder` can be told from a copy that has taken its place.
pub(super) fn tells_copies(folder: &Folder) -> io::Result<bool> {
    let probe = || Ok(tempfile::tempfile_in(folder.path())?.metadata()?.ino());
    Origin::of(folder.lock_file())?.is_unique(folder.drive().file_system()?, probe)
}

/// What the file system gave a file when it made it. No copy can choose any of it.
///
/// ext4 and XFS use a freed inode again at once, so the inode alone proves little there. They
/// also keep the other two. APFS, F2FS and tmpfs do not soon use an inode again.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    /// 0 where the number does not last.
    inode: u64,
    /// Nanoseconds since 1970, or 0 where the platform does not tell.
    birth_ns: u64,
    /// Tells the uses of one inode apart, or is 0 where the platform does not tell.
    generation: u64,
}

impl Origin {
    pub(crate) fn of(file: &File) -> io::Result<Self> {
        let inode = file.metadata()?.ino();
        Ok(Self { inode, birth_ns: birth_ns(file)?, generation: generation(file)? })
    }

    /// Whether no later file gets this origin. `probe` makes and deletes a file, and gives its inode.
    fn is_unique(
        self,
        system: FileSystem,
        mut probe: impl FnMut() -> io::Result<u64>,
    ) -> io::Result<bool> {
        if self.birth_ns != 0 || self.generation != 0 {
            return Ok(true);
        }
        // Other programs can take the freed inodes first, so the probes may miss a reuse.
        let inodes: Vec<u64> = (0..PROBES).map(|_| probe()).try_collect()?;
        Ok(system != FileSystem::ExtOrXfs && inodes.iter().all_unique())
    }

    pub(crate) fn mark(self) -> Mark {
        let mut mark = Mark::default();
        let numbers = [self.inode, self.birth_ns, self.generation];
        mark.copy_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
        mark
    }

    /// Whether `mark` was written by this file. An update of the system may start or stop telling
    /// a birth time or a generation, so each counts only if it was known then and is known now.
    pub(crate) fn made(self, mark: Mark) -> bool {
        let [inode, birth_ns, generation] = numbers(mark);
        let agree = |then: u64, now: u64| then == now || then == 0 || now == 0;
        inode == self.inode && agree(birth_ns, self.birth_ns) && agree(generation, self.generation)
    }

    /// The same for format 1. Its mark holds the inode, and the seconds and nanoseconds of the
    /// file's birth. Where the standard library told none, it has the change time of the folder's
    /// `lock` instead, which is the lock's birth unless its metadata was changed earlier.
    pub(super) fn made_in_format_1(self, mark: Mark, file: &File, lock: &File) -> io::Result<bool> {
        let [inode, seconds, nanoseconds] = numbers(mark);
        let marked_ns = in_ns(seconds.cast_signed(), nanoseconds.cast_signed());
        let (file, changed) = (file.metadata()?, lock.metadata()?);
        let names_lock =
            [birth_ns(lock)?, in_ns(changed.ctime(), changed.ctime_nsec())].contains(&marked_ns);
        // A copy that keeps the times was written before it was born.
        // Any other was written as it was born. That counts against a file only where 0.5.0 would
        // have marked its birth, which is often the lock's too.
        let age_min_ns = if file.created().is_ok() { COPYING_NS_MAX } else { 0 };
        let looks_copied = in_ns(file.mtime(), file.mtime_nsec()) < self.birth_ns + age_min_ns;
        let is_born_then = [0, marked_ns].contains(&self.birth_ns);
        Ok(inode == self.inode && (is_born_then || (names_lock && !looks_copied)))
    }
}

fn numbers(mark: Mark) -> [u64; 3] {
    std::array::from_fn(|index| u64::from_le_bytes(mark.as_chunks().0[index]))
}

fn in_ns(seconds: i64, nanoseconds: i64) -> u64 {
    seconds.wrapping_mul(1_000_000_000).wrapping_add(nanoseconds).cast_unsigned()
}

/// Asks the kernel itself, because the standard library does not on musl.
#[cfg(target_os = "linux")]
fn birth_ns(file: &File) -> io::Result<u64> {
    use rustix::fs::{AtFlags, StatxFlags, statx};
    let found = if_told(statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::BTIME))?;
    let found = found.filter(|found| found.stx_mask & StatxFlags::BTIME.bits() != 0);
    Ok(found.map_or(0, |found| in_ns(found.stx_btime.tv_sec, found.stx_btime.tv_nsec.into())))
}

/// Android before 11 kills an app that asks, and on Apple's systems anyone may set the time.
#[cfg(not(target_os = "linux"))]
fn birth_ns(_: &File) -> io::Result<u64> {
    Ok(0)
}

#[cfg(any(target_os = "linux", target_os = "android"))]
#[allow(unsafe_code)]
fn generation(file: &File) -> io::Result<u64> {
    use std::ffi::c_long;

    use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

    const FS_IOC_GETVERSION: Opcode = opcode::read::<c_long>(b'v', 1);
    let mut room = [0u32; 2];
    // SAFETY: the request only writes its answer, an `int` or at most a `long`, and `room` has
    // space for either. Any bytes are valid in it.
    let asked = unsafe { ioctl(file, Updater::<FS_IOC_GETVERSION, _>::new(&mut room)) };
    Ok(if_told(asked)?.map_or(0, |()| room[0].into()))
}

/// `None` where the system does not know the question, or forbids it. Any other error stays one, since
/// a copy could pass without the answer.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn if_told<T>(answer: rustix::io::Result<T>) -> io::Result<Option<T>> {
    use rustix::io::Errno;
    match answer {
        Err(Errno::NOSYS | Errno::NOTTY | Errno::INVAL | Errno::OPNOTSUPP) => Ok(None),
        Err(Errno::PERM | Errno::ACCESS) => Ok(None),
        answer => Ok(Some(answer?)),
    }
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn generation(_: &File) -> io::Result<u64> {
    Ok(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WHOLE: Origin = Origin { inode: 7, birth_ns: 8, generation: 9 };

    #[test]
    fn what_a_platform_starts_or_stops_telling_makes_no_copy() {
        let told = [(8, 9), (0, 9), (8, 0), (0, 0)];
        let origins = told.map(|(birth_ns, generation)| Origin { birth_ns, generation, ..WHOLE });
        for (then, now) in origins.iter().flat_map(|then| origins.map(|now| (then, now))) {
            assert!(now.made(then.mark()));
            assert!(!Origin { inode: 1, ..now }.made(then.mark()));
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_question_that_fails_is_not_taken_for_one_that_the_platform_lacks() {
        use rustix::fs::{Mode, OFlags, open};
        // Such a descriptor fails each `ioctl`.
        let file = File::from(open("/", OFlags::PATH, Mode::empty()).unwrap());
        assert!(Origin::of(&file).is_err());
    }

    #[test]
    fn an_inode_alone_is_enough_only_where_none_is_used_again() {
        let is_unique = |origin: Origin, system, inodes| {
            let mut inodes = (0..inodes).cycle();
            origin.is_unique(system, || Ok(inodes.next().unwrap())).unwrap()
        };
        let bare = Origin { birth_ns: 0, generation: 0, ..WHOLE };
        assert!(is_unique(bare, FileSystem::Other, 1000));
        assert!(!is_unique(bare, FileSystem::Other, 5));
        assert!(!is_unique(bare, FileSystem::ExtOrXfs, 1000));
        assert!(is_unique(Origin { birth_ns: 1, ..bare }, FileSystem::ExtOrXfs, 1));
        assert!(is_unique(Origin { generation: 1, ..bare }, FileSystem::ExtOrXfs, 1));
    }

    #[test]
    fn a_birth_time_or_a_generation_alone_shows_an_inode_that_was_used_again() {
        assert!(!Origin { birth_ns: 1, generation: 0, ..WHOLE }.made(WHOLE.mark()));
        assert!(!Origin { birth_ns: 0, generation: 1, ..WHOLE }.made(WHOLE.mark()));
    }
}
