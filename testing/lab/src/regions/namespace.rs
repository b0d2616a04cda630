//! A machine that is a network namespace. It has no name, so it ends with its processes and leaves nothing behind.

use std::{
    ffi::OsStr,
    fs::File,
    io::{Read, Write},
    net::Ipv4Addr,
    os::fd::AsFd,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use tappers::Tun;

const DEVICE: &str = "wan0";
const NEEDS_RIGHTS: &str = "`[regions]` on one machine needs the right to make network namespaces and TUN devices. \
                            Run it as root, or under `unshare --map-root-user --net`";
const NEEDS_PROGRAMS: &str = "`[regions]` on one machine needs the programs `unshare`, `nsenter` and `ip`";
/// The Internet's, so that a loss costs TCP what it would there.
const MTU_BETWEEN_REGIONS: u16 = 1500;
/// Within a region nothing is lost or late, and fewer packets cost less.
pub const MTU_WITHIN_A_REGION: u16 = 65_000;
/// Packets that wait for the links' process. Beyond that they are lost, which the probes would show.
const QUEUE_PACKETS: u32 = 20_000;

#[derive(Clone, Copy, Debug)]
pub struct Site {
    pub address: Ipv4Addr,
    pub region: usize,
}

pub struct Namespace {
    /// It is inside, and ends when its input does.
    keeper: Child,
}

impl Namespace {
    pub fn new() -> Result<Self> {
        let mut unshare = Command::new("unshare");
        unshare.args(["--net", "sh", "-c", "echo; read -r _"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut namespace = Self { keeper: unshare.spawn().context(NEEDS_PROGRAMS)? };
        let is_inside = namespace.keeper.stdout.take().is_some_and(|mut it| it.read_exact(&mut [0]).is_ok());
        ensure!(is_inside, NEEDS_RIGHTS);
        Ok(namespace)
    }

    /// A command that runs inside.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/proc/{}/ns/net", self.keeper.id())).arg(program);
        command
    }

    /// Gives it an address, and one way to the `others`. Each read or write of the result is one packet.
    pub fn connect(&self, own: Site, others: &[Site], congestion_control: &str) -> Result<File> {
        let device = Tun::new().context(NEEDS_RIGHTS)?;
        let (name, pid) = (device.name()?.name(), self.keeper.id());
        ip(Command::new("ip"), &[format!("link set {} netns {pid} name {DEVICE}", name.display())])?;

        let mut lines = vec![
            "link set lo up".into(),
            format!("address add {}/32 dev {DEVICE}", own.address),
            format!("link set {DEVICE} mtu {MTU_WITHIN_A_REGION} txqueuelen {QUEUE_PACKETS} up"),
        ];
        for Site { address, region } in others.iter().filter(|other| other.address != own.address) {
            let mtu = if *region == own.region { MTU_WITHIN_A_REGION } else { MTU_BETWEEN_REGIONS };
            lines.push(format!("route add {address} dev {DEVICE} mtu {mtu} congctl {congestion_control}"));
        }
        ip(self.command("ip"), &lines)?;
        Ok(device.as_fd().try_clone_to_owned()?.into())
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        // `wait` closes the keeper's input first.
        let _ = self.keeper.wait();
    }
}

fn ip(mut ip: Command, lines: &[String]) -> Result<()> {
    let ip = ip.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut ip = ip.spawn().context(NEEDS_PROGRAMS)?;
    ip.stdin.take().context("`ip` has no input")?.write_all((lines.join("\n") + "\n").as_bytes())?;
    let output = ip.wait_with_output()?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip` cannot set up a link: {}", said.trim());
    Ok(())
}
