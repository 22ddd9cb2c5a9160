//! Addresses that cannot be dialled, or that contradict the rest of the charter.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, bail, ensure};
use countersign_types::{Charter, Member, Role};

use super::{Slip, changed};

/// One spelling for each host.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Host {
    Ip(IpAddr),
    Name(String),
}

impl Host {
    fn is_loopback(&self) -> bool {
        matches!(self, Self::Ip(address) if address.is_loopback())
    }
}

fn parse(address: &str) -> Result<(Host, u16)> {
    if let Ok(socket) = address.parse::<SocketAddr>() {
        let ip = socket.ip().to_canonical();
        let is_one_host = !ip.is_unspecified() && !ip.is_multicast() && ip != Ipv4Addr::BROADCAST;
        ensure!(
            is_one_host,
            "others cannot dial {ip}; give the host's own address, and use --listen to bind another"
        );
        return Ok((Host::Ip(ip), socket.port()));
    }
    let (name, port) = address.rsplit_once(':').context("write it as HOST:PORT")?;
    let name = name.strip_suffix('.').unwrap_or(name).to_ascii_lowercase();
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    // The resolver reads `10.0.1` and `010.0.0.1` as addresses, though not the ones that were meant.
    let ends_in_number = name.rsplit('.').next().is_some_and(|label| label.parse::<u64>().is_ok());
    ensure!(
        name.split('.').all(is_label) && !ends_in_number,
        "write it like n1.example.com:7000, 10.0.0.1:7000 or [2001:db8::1]:7000"
    );
    let host = if name.rsplit('.').next() == Some("localhost") {
        Host::Ip(Ipv4Addr::LOCALHOST.into())
    } else {
        Host::Name(name)
    };
    Ok((host, port.parse().context("its port is not a number up to 65535")?))
}

pub fn check_address(name: &str, address: &str) -> Result<()> {
    parse(address).map(drop).with_context(|| format!("{name} cannot have the address {address:?}"))
}

/// Refuses the new addresses that can never work.
pub fn check_addresses(was: Option<&Charter>, next: &Charter) -> Result<()> {
    let all = listeners(next);
    for member @ Member { name, address, .. } in changed(was, next, |member| &member.address) {
        if !listens(member) {
            ensure!(
                address.is_empty(),
                "only nodes, approvers and routers are dialled; give {name} no address"
            );
            continue;
        }
        check_address(name, address)?;
        let (host, port) = parse(address)?;
        if let Some((other, _)) = all[&host].iter().find(|(other, at)| *at == port && other.name != *name) {
            bail!("{name} and {} would both listen at {address}", other.name);
        }
    }
    Ok(())
}

pub fn find(was: Option<&Charter>, next: &Charter) -> Vec<Slip> {
    let all = listeners(next);
    let remote = all.iter().find(|(host, _)| !host.is_loopback()).map(|(_, members)| members[0].0);
    let local = all.iter().find(|(host, _)| host.is_loopback()).map(|(_, members)| members[0].0);
    let slip = |member: &Member| {
        let (host, _) = parse(&member.address).ok().filter(|_| listens(member))?;
        let reason = if let Some((local, remote)) = local.zip(remote) {
            format!("{} at {} cannot reach {} at {}", remote.name, remote.address, local.name, local.address)
        } else {
            // A rehearsal has all its racks on loopback.
            let mut neighbours = all[&host].iter().map(|(other, _)| other).filter(|_| !host.is_loopback());
            let other = neighbours.find(|other| other.role == member.role && other.rack != member.rack)?;
            format!(
                "{} and {} are on one host, but in the racks {} and {}",
                member.name, other.name, member.rack, other.rack
            )
        };
        Some(Slip::new("address", reason))
    };
    let mut slips: Vec<_> =
        changed(was, next, |member| (&member.address, &member.rack)).filter_map(slip).collect();
    slips.dedup();
    slips
}

fn listens(member: &Member) -> bool {
    matches!(member.role, Role::Node | Role::Approver)
        || (member.role == Role::Router && !member.address.is_empty())
}

/// Each host's members, with their ports.
fn listeners(charter: &Charter) -> BTreeMap<Host, Vec<(&Member, u16)>> {
    let mut hosts = BTreeMap::<_, Vec<_>>::new();
    for (_, member) in charter.serving().filter(|(_, member)| listens(member)) {
        if let Ok((host, port)) = parse(&member.address) {
            hosts.entry(host).or_default().push((member, port));
        }
    }
    hosts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_must_name_one_host() {
        for address in
            ["n1.example.com:7000", "N1.example.com.:1", "node_1:1", "192.0.2.1:1", "[2001:db8::1]:1"]
        {
            check_address("n1", address).unwrap();
        }
        let everywhere =
            ["0.0.0.0:1", "[::]:1", "0:1", "[::ffff:0.0.0.0]:1", "224.0.0.1:1", "255.255.255.255:1"];
        let mistyped =
            ["192.0.2:1", "192.0.2.256:1", "192.0.02.1:1", "2001:db8::1", "http://n1:1", "n1 :1", "n1"];
        for address in everywhere.into_iter().chain(mistyped) {
            assert!(check_address("n1", address).is_err(), "{address}");
        }
    }
}
