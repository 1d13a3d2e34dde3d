//! Where the kernel loads a program that calls `align_code`.

#[test]
fn the_program_is_loaded_at_a_multiple_of_16_mib_and_its_code_fills_huge_pages() {
    tessel_process::align_code();
    let program = std::env::current_exe().unwrap();
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let own = Vec::from_iter(maps.lines().filter(|it| it.ends_with(program.to_str().unwrap())));
    let [start, end, offset] = [0, 1, 3].map(|field| {
        move |line: &str| {
            let fields = Vec::from_iter(line.splitn(2, '-').flat_map(|it| it.split(' ')));
            usize::from_str_radix(fields[field], 16).unwrap()
        }
    });
    assert_eq!(start(own[0]) % (16 << 20), 0, "{maps}");
    let code = tessel_process::host_name as *const () as usize;
    let line = own.iter().find(|it| (start(it)..end(it)).contains(&code)).unwrap();
    assert_eq!([start(line), offset(line)].map(|it| it % (2 << 20)), [0; 2], "{maps}");
    assert!(code.next_multiple_of(2 << 20) <= end(line), "{maps}");
}
