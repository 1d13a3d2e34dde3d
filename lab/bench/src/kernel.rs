//! Counters that the operating system keeps for this machine.

use std::fs::read_to_string;

/// The packets sent so far in this network namespace, loopback included: TCP's segments, with its
/// bare acknowledgements and retransmissions, and UDP's datagrams.
pub fn packets_sent() -> Option<u64> {
    packets_in(&read_to_string("/proc/net/snmp").ok()?)
}

/// Each protocol has a line of names, and then a line of counts.
fn packets_in(snmp: &str) -> Option<u64> {
    let count = |protocol: &str, name: &str| {
        let mut lines = snmp.lines().filter(|line| line.starts_with(protocol));
        let mut columns = lines.next()?.split(' ').zip(lines.next()?.split(' '));
        columns.find(|column| column.0 == name)?.1.parse::<u64>().ok()
    };
    Some(count("Tcp:", "OutSegs")? + count("Tcp:", "RetransSegs")? + count("Udp:", "OutDatagrams")?)
}

pub fn memory_bytes() -> Option<u64> {
    let meminfo = read_to_string("/proc/meminfo").ok()?;
    let total = meminfo.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    Some(total.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
}

#[test]
fn packets_are_those_sent_by_tcp_and_udp() {
    let snmp = "Tcp: InSegs OutSegs RetransSegs\nTcp: 1 20 300\n\
                Udp: InDatagrams OutDatagrams\nUdp: 5 4000\nUdpLite: OutDatagrams\nUdpLite: 7\n";
    assert_eq!(packets_in(snmp), Some(4_320));
    assert_eq!(packets_in(""), None);
}
