//! Which machine this is, for a server that was given no failure domain.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};

const ADVICE: &str = "can't tell which machine this is, so two copies of a region might share it; \
    name the machine or its rack with --domain or MERIDIAN_DOMAIN, the same in all its containers";

/// It is the same in all of a machine's containers, until the machine boots again.
pub fn id() -> Result<String> {
    id_in(Path::new("/proc")).context(ADVICE)
}

/// Only an id that is shown to be the kernel's own counts, since some containers are given one each.
fn id_in(proc: &Path) -> Result<String> {
    let read = |file: &Path| {
        fs::read_to_string(file).with_context(|| format!("{} can't be read", file.display()))
    };
    let random = proc.join("sys/kernel/random");
    let file = random.join("boot_id");
    let id = read(&file)?;
    // LXC and systemd-nspawn mount a file over it.
    let mounts = fs::read(proc.join("self/mountinfo")).context("the mounts can't be read")?;
    let mounts = String::from_utf8_lossy(&mounts);
    let covers = mounts.lines().filter_map(Mount::parse).filter(|it| file.starts_with(it.point));
    let cover = covers.max_by_key(|it| it.point.as_os_str().len());
    ensure!(
        cover.is_some_and(|it| it.shows_kernel_at(proc)),
        "something is mounted over {}",
        file.display()
    );
    // gVisor makes the id up, and has no pool of entropy to go with it.
    ensure!(
        ["entropy_avail", "poolsize"].iter().all(|name| random.join(name).exists()),
        "{} is a sandbox's, and not the kernel's",
        file.display()
    );
    Ok(id.trim().to_owned())
}

/// A line of `mountinfo`.
struct Mount<'a> {
    /// What it shows of its file system, and where.
    root: &'a Path,
    point: &'a Path,
    kind: &'a str,
}

impl<'a> Mount<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let (place, source) = line.split_once(" - ")?;
        let mut paths = place.split(' ').skip(3).map(Path::new);
        Some(Self { root: paths.next()?, point: paths.next()?, kind: source.split(' ').next()? })
    }

    /// Docker and systemd mount parts of `/proc` in their own places again, to make them read-only.
    fn shows_kernel_at(&self, proc: &Path) -> bool {
        self.kind == "proc"
            && self.point.strip_prefix(proc).ok() == self.root.strip_prefix("/").ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each mount is its root, its place under `/proc`, and its kind.
    fn id_with(mounts: &[[&str; 3]], files: &[&str]) -> Option<String> {
        let folder = tempfile::TempDir::new().unwrap();
        let (proc, random) = (folder.path(), folder.path().join("sys/kernel/random"));
        [&random, &proc.join("self")].iter().for_each(|it| fs::create_dir_all(it).unwrap());
        files.iter().for_each(|name| fs::write(random.join(name), "7\n").unwrap());
        let lines = [["/", "", "proc"]].iter().chain(mounts).map(|[root, point, kind]| {
            format!("2 1 0:2 {root} {}{point} rw shared:5 - {kind} none rw\n", proc.display())
        });
        let text = "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n".to_owned() + &String::from_iter(lines);
        fs::write(proc.join("self/mountinfo"), text).unwrap();
        id_in(proc).ok()
    }

    #[test]
    fn only_the_kernels_own_boot_id_says_which_machine_this_is() {
        let (linux, boot_id) =
            (["boot_id", "entropy_avail", "poolsize"], "/sys/kernel/random/boot_id");
        let docker = ["/sys", "/sys", "proc"];
        assert_eq!(id_with(&[], &linux).unwrap(), "7");
        assert_eq!(
            id_with(&[docker, ["/", "/sys/fs/binfmt_misc", "autofs"]], &linux).unwrap(),
            "7"
        );
        for cover in [
            ["/.lxc-boot-id", boot_id, "tmpfs"],
            ["/sys/kernel/random/uuid", boot_id, "proc"],
            ["/", "/sys/kernel/random", "tmpfs"],
            ["/proc/sys", "/sys", "fuse.sysboxfs"],
        ] {
            assert_eq!(id_with(&[docker, cover], &linux), None, "{cover:?}");
        }
        assert_eq!(id_with(&[], &["boot_id", "uuid"]), None, "gVisor");
    }
}
