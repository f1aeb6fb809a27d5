//! Writing one file of an export. It appears only when it is whole and on the disk, and nobody may
//! read it who could not read the file that it replaces. A new one is for its owner alone.

use std::fs::{File, Permissions};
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
/// name. That never writes through a link of either kind.
pub fn replace(
    folder: &Dir,
    name: &str,
    fill: impl FnOnce(&mut File) -> Result<()>,
) -> Result<Option<Inode>> {
    let create = |name: &str, flags| {
        let flags = flags | OFlags::WRONLY | OFlags::CLOEXEC;
        openat(folder, name, flags, Mode::RUSR | Mode::WUSR).map(File::from)
    };
    let prepare = |file: &mut File| -> Result<Inode> {
        fill(file)?;
        inherit(folder, name, file)?;
        file.sync_all()?;
        Ok(file.metadata().map(|made| (made.dev(), made.ino()))?)
    };
    // A file without a name goes with its process, however that ends.
    let mut file = match create(".", OFlags::TMPFILE) {
        // Some file systems have no such files, FAT among them.
        Err(Errno::OPNOTSUPP) => {
            return by_rename(folder, name, |partial| {
                prepare(
                    &mut create(partial, OFlags::CREATE | OFlags::EXCL).map_err(io::Error::from)?,
                )
            });
        }
        created => created.map_err(io::Error::from)?,
    };
    let inode = prepare(&mut file)?;
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let link = |name: &str| linkat(CWD, &path, folder, name, AtFlags::SYMLINK_FOLLOW);
    match link(name) {
        Err(Errno::EXIST) => {
            by_rename(folder, name, |it| Ok(link(it).map(|()| inode).map_err(io::Error::from)?))
        }
        linked => Ok(named(folder, linked.map_err(io::Error::from))?.then_some(inode)),
    }
}

/// Makes a new name in `folder` durable, and says whether the disk took that name.
pub fn named(folder: &Dir, naming: io::Result<()>) -> io::Result<bool> {
    if naming.as_ref().is_err_and(refuses_name) {
        return Ok(false);
    }
    naming?;
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    File::from(openat(folder, ".", flags, Mode::empty())?).sync_all().map(|()| true)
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
    let partial = format!(".kinfold-{}.partial", std::process::id());
    stop::hold_back(|| {
        let made = make(&partial).and_then(|made| {
            Ok(named(folder, folder.rename(&partial, folder, name))?.then_some(made))
        });
        if !matches!(made, Ok(Some(_))) {
            // The first failure is the one to report, and there may be no file.
            drop(folder.remove_file(&partial));
        }
        made
    })
}

/// Gives `file` the owner, group and permissions of the file at `name`, if there is one. Where it
/// cannot have them all, it stays private.
fn inherit(folder: &Dir, name: &str, file: &File) -> io::Result<()> {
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
