# A folder that moved between containers could prove a live worker gone

**How it showed.** By reading, and then in a test. A node's volume moves to another machine under
the same host name, as in a StatefulSet. A worker of that name still runs on the old machine. The
node declares it gone, and its variables are deleted.

**Cause.** A boot that the folder has run under counts as over if the hardware is the same. The
hardware was a digest of the real network cards and the firmware's id. An unprivileged container
sees neither, so all such containers had the digest of nothing.

**Fix.** With no id to go by, the node records no boot, and takes no other boot as proof (`hardware`
in `tessel-node/src/process.rs`). A well-known default, such as the address of QEMU's network card, is
no id. Two machines that have been given the same name and the same ids cannot be told from one that
has rebooted, by this rule or any other.

**Cost.** After such a node's machine has really rebooted, what the earlier workers held stays on
disk until `tessel gone`.

**Tests.** `with_no_firmware_id_another_boot_may_be_a_clone`.
