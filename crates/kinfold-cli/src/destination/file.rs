//! Writing one file of an export. It appears only when it is whole and on the disk, and nobody may
//! read it who could not read the file that it replaces. A new one is for its owner alone.

use std::fs::{File, Permissions};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};

use cap_std::fs::Dir;
use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, XattrFlags, fgetxattr, fremovexattr, fsetxattr, linkat, openat,
};
use rustix::io::Errno;

use crate::failure::Result;
use crate::stop;

/// The attribute that holds a file's access control list.
const ACL: &str = "system.posix_acl_access";

/// A file or folder, by its device and inode.
pub type Inode = (u64, u64);

/// Fills a new file, puts it at `name` and returns its inode, or `None` if the disk takes no such
/// name. That never writes through a link of either kind, and outlasts a power cut.
pub fn replace(
    folder: &Dir,
    name: &str,
    fill: impl FnOnce(&mut File) -> Result<()>,
) -> Result<Option<Inode>> {
    let prepare = |file: &mut File| -> Result<Inode> {
        fill(file)?;
        inherit(folder, name, file)?;
        file.sync_all()?;
        Ok(inode_of(file)?)
    };
    let inode = match unnamed(folder)? {
        Some(mut file) => {
            let inode = prepare(&mut file)?;
            link_over(folder, name, &file)?.then_some(inode)
        }
        None => by_rename(folder, name, |partial| {
            prepare(&mut create(folder, partial, OFlags::CREATE | OFlags::EXCL)?)
        })?,
    };
    open_folder(folder)?.sync_all()?;
    Ok(inode)
}

/// A file without a name, which goes with its process, however that ends. Some file systems have
/// no such files, FAT among them.
pub fn unnamed(folder: &Dir) -> io::Result<Option<File>> {
    match create(folder, ".", OFlags::TMPFILE) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::OPNOTSUPP) => Ok(None),
        created => created.map(Some),
    }
}

/// Gives an [`unnamed`] file a name that nothing has.
pub fn link(folder: &Dir, name: &str, file: &File) -> io::Result<()> {
    match linkat(file, "", folder, name, AtFlags::EMPTY_PATH) {
        // Before Linux 6.10 that took a privilege.
        Err(Errno::NOENT) => link_through_proc(folder, name, file),
        linked => Ok(linked?),
    }
}

/// The slower way to [`link`], since the kernel makes an entry in `/proc` for each file.
pub fn link_through_proc(folder: &Dir, name: &str, file: &File) -> io::Result<()> {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    Ok(linkat(CWD, path, folder, name, AtFlags::SYMLINK_FOLLOW)?)
}

/// Like [`link`], but in place of whatever file has that name. Says whether the disk took the name.
pub fn link_over(folder: &Dir, name: &str, file: &File) -> Result<bool> {
    match link(folder, name, file) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            Ok(by_rename(folder, name, |partial| Ok(link(folder, partial, file)?))?.is_some())
        }
        linked => Ok(is_named(linked)?),
    }
}

/// Whether the disk took a name.
pub fn is_named(naming: io::Result<()>) -> io::Result<bool> {
    if naming.as_ref().is_err_and(refuses_name) { Ok(false) } else { naming.map(|()| true) }
}

/// Opens `folder` so that it can be synced.
pub fn open_folder(folder: &Dir) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    Ok(openat(folder, ".", flags, Mode::empty())?.into())
}

pub fn inode_of(file: &File) -> io::Result<Inode> {
    file.metadata().map(|it| (it.dev(), it.ino()))
}

fn create(folder: &Dir, name: &str, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
    Ok(openat(folder, name, flags, Mode::RUSR | Mode::WUSR)?.into())
}

/// Whether a disk takes no such name, as FAT and NTFS take none with a colon.
pub fn refuses_name(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::INVAL | Errno::ILSEQ | Errno::NAMETOOLONG))
}

/// Lets `make` put a file under another name, and moves it to `name`.
fn by_rename<T>(
    folder: &Dir,
    name: &str,
    make: impl FnOnce(&str) -> Result<T>,
) -> Result<Option<T>> {
    // Not the process's id, which repeats in containers that share a folder.
    let partial = format!(".kinfold-{:016x}.partial", RandomState::new().hash_one(name));
    stop::hold_back(|| {
        let made = make(&partial)
            .and_then(|made| Ok(is_named(folder.rename(&partial, folder, name))?.then_some(made)));
        if !matches!(made, Ok(Some(_))) {
            // The first failure is the one to report, and there may be no file.
            drop(folder.remove_file(&partial));
        }
        made
    })
}

/// Gives `file` the owner, group and permissions of the file at `name`, if there is one. Where it
/// cannot have them all, it stays private.
pub fn inherit(folder: &Dir, name: &str, file: &File) -> io::Result<()> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let Ok(old) = openat(folder, name, flags, Mode::empty()).map(File::from) else { return Ok(()) };
    let (found, mut list) = (old.metadata()?, [0; 4096]);
    let has_list = match fgetxattr(&old, ACL, &mut list) {
        Ok(bytes) => fsetxattr(file, ACL, &list[..bytes], XattrFlags::empty()).is_ok(),
        // The folder may have given the new file a list that the old one lacks.
        Err(Errno::NODATA) => matches!(fremovexattr(file, ACL), Ok(()) | Err(Errno::NODATA)),
        Err(error) => error == Errno::OPNOTSUPP,
    };
    let is_alike = has_list && fchown(file, Some(found.uid()), Some(found.gid())).is_ok();
    let mode = found.mode() & if is_alike { 0o777 } else { 0o700 };
    match file.metadata()?.mode() & 0o777 == mode {
        true => Ok(()),
        false => file.set_permissions(Permissions::from_mode(mode)),
    }
}
