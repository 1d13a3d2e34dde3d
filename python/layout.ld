/* Keeps together the code that a worker seldom runs. The kernel maps 64 KiB around each page that
   is run, so code that lies mixed with the worker's own ends up resident too.
   A pattern that matches too much or too little costs only memory. */
SECTIONS {
  .text.node : {
    *(.text.*tessel_server* .text.*tessel_store* .text.*raft* .text.*protobuf* .text.*imbl*)
    *(.text.*tessel_gateway* .text.*tessel_host* .text.*tessel_node*)
    *(.text.*tessel_reclaim* .text.*tessel_replica* .text.*tessel_state*)
  }
  .text.tls : { *(.text.*rustls* .text.*webpki* .text._ZN4ring*) *libring*:*(.text .text.*) }
  .text.sorts : { *(.text.*slice*sort*) }
  .text.backtraces : { *(.text.*backtrace* .text.*gimli* .text.*addr2line* .text.*miniz*) }
} INSERT AFTER .text;
