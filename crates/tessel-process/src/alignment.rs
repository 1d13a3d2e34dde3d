//! Placing a program's code so that its processes share what the processor has learnt of it.
//!
//! A process that has just been woken runs a little of very many functions, and pays twice for each.
//!
//! - Branch predictors go by the low bits of an address. Each process has its code at a random address, so
//!   none gains from the jumps that the last one took. They all do if only the high bits are random.
//! - Each process has page tables of its own, which have left the caches since it last ran. A huge page
//!   needs one entry for 2 MiB of code.
//!
//! The kernel loads a program at a multiple of its sections' largest alignment. So padding does both, with no
//! flag for the linker. `journal/waking-cold.md` has the measurements.

#![allow(unsafe_code)]

use std::arch::asm;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::{fs, slice};

const HUGE_PAGE: usize = 2 << 20;
/// The least alignment that was as quick as a fixed address, with one bit to spare.
const ALIGNMENT: usize = 16 << 20;
/// The `libc` crate has this only for glibc.
const MADV_COLLAPSE: c_int = 25;

/// Makes this program cheaper to wake, if a machine runs hundreds of its processes. Call it once, from `main`.
///
/// A program that contains this call is loaded at a multiple of 16 MiB, so that its processes share the processor's
/// branch predictions. The call then asks for its code to be in huge pages, which all those processes share too.
/// The gain depends on the machine, from nothing to a third of a worker's CPU time. Where the kernel cannot do one, nothing fails.
///
/// It is not the default because **it weakens address randomisation**: the address of the program's own code and
/// statics has 12 fewer random bits, which usually leaves 16 or 20. Its libraries and stack keep all of theirs.
/// The program's file also grows by up to 6 MiB of zeros.
// It is inlined so that the padding is only in programs that call it. The node must not have it.
#[inline(always)]
pub fn align_code() {
    // SAFETY: it has no instructions, and nothing refers to the sections that it adds.
    unsafe {
        asm!(
            // The first makes the code start at a huge page, and the second makes it fill its last one.
            // The third takes no room in the file. `R` has the linker keep them.
            ".pushsection .text.tessel_start_of_code, \"axR\", %progbits",
            ".balign {page}", ".zero 1", ".popsection",
            ".pushsection tessel_end_of_code, \"axR\", %progbits",
            ".balign {page}", ".zero 1", ".popsection",
            ".pushsection tessel_alignment, \"awR\", %nobits",
            ".balign {program}", ".zero 1", ".popsection",
            page = const HUGE_PAGE,
            program = const ALIGNMENT,
            options(nomem, nostack, preserves_flags),
        );
    }
    use_huge_pages();
}

fn use_huge_pages() {
    let spans = read_only_spans();
    let advise = |advice| {
        for span in &spans {
            // SAFETY: neither piece of advice changes what the memory holds.
            unsafe { libc::madvise(span.start as *mut c_void, span.len(), advice) };
        }
    };
    // What is not yet in the page cache is now read as huge pages.
    advise(libc::MADV_HUGEPAGE);
    let pages = spans.iter().flat_map(|span| span.clone().step_by(HUGE_PAGE));
    for page in pages.clone() {
        // SAFETY: the page is mapped for reading, and nothing writes it.
        unsafe { (page as *const u8).read_volatile() };
    }
    // This waits for every core, even if it has nothing to do. So only the first processes should ask.
    if huge_file_pages() < Some(pages.count()) {
        advise(MADV_COLLAPSE);
    }
}

/// How many huge pages of files this process has mapped.
fn huge_file_pages() -> Option<usize> {
    let sums = fs::read_to_string("/proc/self/smaps_rollup").ok()?;
    let line = sums.lines().find_map(|line| line.strip_prefix("FilePmdMapped:"))?;
    Some((line.trim_end_matches("kB").trim().parse::<usize>().ok()? << 10) / HUGE_PAGE)
}

/// The whole huge pages among the program's code and constants.
fn read_only_spans() -> Vec<Range<usize>> {
    let mut spans = Vec::<Range<usize>>::new();
    // SAFETY: the callback takes its data for a vector of this type.
    unsafe { libc::dl_iterate_phdr(Some(list_spans), (&raw mut spans).cast()) };
    spans
}

/// It stops after the first of the loaded files, which is the program.
unsafe extern "C" fn list_spans(file: *mut libc::dl_phdr_info, _: usize, to: *mut c_void) -> c_int {
    // SAFETY: the loader passes a valid description, and nothing else is using the vector.
    let (file, spans) = unsafe { (&*file, &mut *to.cast::<Vec<Range<usize>>>()) };
    // SAFETY: the file has this many headers.
    for it in unsafe { slice::from_raw_parts(file.dlpi_phdr, file.dlpi_phnum.into()) } {
        let start = (file.dlpi_addr + it.p_vaddr) as usize;
        let end = start + it.p_filesz as usize;
        let span = start.next_multiple_of(HUGE_PAGE)..end - end % HUGE_PAGE;
        let is_read_only = it.p_flags & (libc::PF_R | libc::PF_W) == libc::PF_R;
        if it.p_type == libc::PT_LOAD && is_read_only && !span.is_empty() {
            spans.push(span);
        }
    }
    1
}
