//! Dumps as people edit and save them.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use tessel::Dynamic;
use tessel::binding::Placing;
use tessel_store::archive::Contents;
use tessel_wire::log::Mutation;
use tessel_wire::{ClusterId, Content, HostId, Key, Shape, Value, VarId};

use super::Reader;
use crate::typed;

const SAMPLE: &str = include_str!("../../../tests/releases/0.2/4bc972f/dump.jsonl");
const END: &str = r#"{"end":true}"#;

fn read(bytes: &[u8]) -> Result<(Vec<Mutation>, Option<String>)> {
    let mut file = tempfile::tempfile()?;
    file.write_all(bytes)?;
    let (mut reader, mut mutations) = (Reader::open(Path::new("dump"), file)?, Vec::new());
    while let Some(part) = reader.next_part()? {
        mutations.extend(part);
    }
    Ok((mutations, reader.warning()))
}

/// The shapes, cells and items that a dump makes.
fn data(text: &str) -> (BTreeMap<String, Shape>, BTreeMap<Key, Content>) {
    let (mut shapes, mut cells) = (BTreeMap::new(), BTreeMap::new());
    for mutation in read(text.as_bytes()).unwrap().0 {
        let (key, content) = match mutation {
            Mutation::Create(var, shape, _) => {
                assert_eq!(shapes.insert(var.to_string(), shape), None);
                continue;
            }
            Mutation::Cell(key, cell) => (key, cell.content),
            Mutation::Item(key, item) => (key, Content::Value(item.unwrap())),
            _ => continue,
        };
        assert!(key.var.is_inborn() || shapes.contains_key(&key.var.to_string()));
        cells.insert(key, content);
    }
    (shapes, cells)
}

/// A dump with these lines, from line 2 on.
fn dump(lines: &[&str]) -> String {
    let title = r#"{"tessel_dump":1,"cluster":"07","taken_at":0}"#;
    format!("{title}\n{}\n{END}", lines.join("\n"))
}

fn refusal(text: impl AsRef<[u8]>) -> String {
    format!("{:#}", read(text.as_ref()).unwrap_err())
}

#[test]
fn a_dump_means_the_same_however_it_was_saved() {
    let clean = read(SAMPLE.as_bytes()).unwrap();
    for bytes in typed::as_saved(SAMPLE) {
        assert!(read(&bytes).unwrap() == clean);
    }
    let latin_1: Vec<_> = SAMPLE.chars().map(|it| it as u8).collect();
    let line = SAMPLE.lines().position(|line| !line.is_ascii()).unwrap() + 1;
    assert!(refusal(latin_1).starts_with(&format!("line {line} of dump: it is not text in UTF-8")));
    assert!(refusal("").contains("the file is empty"));
    assert!(refusal("{\n  \"tessel_dump\": 1,").contains("on one line"));
}

#[test]
fn the_indexes_parts_and_counts_of_maps_are_derived() {
    let spread: Vec<_> = SAMPLE.lines().filter(|it| it.contains(r#",{"$f32":"#)).collect();
    let first_part = serde_json::from_str::<super::Line>(spread[0]).unwrap()["in"].clone();
    let mut edited = String::new();
    for text in SAMPLE.lines() {
        let mut line: super::Line = serde_json::from_str(text).unwrap();
        if line.get("at").is_some_and(|at| at.is_string()) {
            if line.contains_key("count") {
                continue;
            }
            line.remove("at");
        }
        if spread.contains(&text) {
            line["in"] = first_part.clone();
        }
        edited += &format!("{}\n", serde_json::Value::from(line));
    }
    assert!(spread.len() == 10 && data(&edited) == data(SAMPLE));
    let lengths = data(&edited).1.into_iter().filter(|(key, _)| key.index == 0);
    let lengths: BTreeMap<_, _> = lengths.map(|(key, it)| (key.var.serial, it)).collect();
    assert_eq!([128, 137, 72, 12].map(|it| lengths[&it].clone()), [2, 1, 5, 4].map(Content::Count));
}

#[test]
fn an_entry_stays_where_an_earlier_version_put_it_and_its_key_is_not_added_again() {
    let unsorted = Dynamic::Map(vec![("b".into(), 2.into()), ("a".into(), 1.into())]);
    let Placing { index, earlier_index, .. } = Placing::of(ClusterId(7), &unsorted).unwrap();
    let map = r#"{"create":"1.a.1","kind":"map"}"#;
    let old =
        &format!(r#"{{"in":"1.a.1","at":"{earlier_index:x}","value":[[{{"b":2,"a":1}},0]]}}"#);
    let indexes: Vec<_> = data(&dump(&[map, old])).1.keys().map(|key| key.index).collect();
    assert!(indexes == [0, earlier_index] && index != earlier_index);

    let again = r#"{"in":"1.a.1","value":[[{"a":1,"b":2},0]]}"#;
    for lines in [[map, old, again], [map, again, old]] {
        assert!(refusal(dump(&lines)).starts_with("line 4 of dump: the map has the key"));
    }
}

#[test]
fn a_line_may_hold_several_entries_under_a_wrong_index() {
    let map = r#"{"create":"1.a.1","kind":"map"}"#;
    let together = r#"{"in":"1.a.1","at":"abc","value":[["ann",1],[{"b":2,"a":1},2]]}"#;
    let ann = r#"{"in":"1.a.1","value":[["ann",1]]}"#;
    let sorted = r#"{"in":"1.a.1","value":[[{"a":1,"b":2},2]]}"#;
    assert_eq!(data(&dump(&[map, together])), data(&dump(&[map, ann, sorted])));
}

#[test]
fn a_key_whose_fields_a_tool_has_sorted_is_still_found() {
    let sorted = SAMPLE.replace(r#""row":3,"aisle":"north""#, r#""aisle":"north","row":3"#);
    assert!(sorted != SAMPLE && data(&sorted) == data(SAMPLE));
}

#[test]
fn a_job_with_no_suffix_has_had_no_tries() {
    let jobs = |suffix: &str| {
        dump(&[
            r#"{"create":"1.a.1","kind":"queue"}"#,
            r#"{"in":"1.a.1","value":7}"#,
            r#"{"create":"1.a.2","kind":"bag"}"#,
            &format!(r#"{{"in":"1.a.2","value":"sweep"{suffix}}}"#),
            &format!(
                r#"{{"create":"1.a.4","kind":"timer","due_us":1,"target":"1.a.2","value":1{suffix}}}"#
            ),
            r#"{"create":"1.a.3","kind":"cell","raw":"","refs":["1.a.1","1.a.2"]}"#,
        ])
    };
    let (shapes, cells) = data(&jobs(""));
    assert!(
        cells.values().any(|dead_letter| *dead_letter == Content::Value(Value::from(&[7][..])))
    );
    assert_eq!((shapes, cells), data(&jobs(r#","suffix":"00000000""#)));
    assert!(refusal(jobs(r#","suffix":"02""#)).starts_with("line 5 of dump: a job's `suffix`"));
}

#[test]
fn a_handle_must_fit_its_variable_whichever_comes_first() {
    for (id, variable) in [
        ("counter:1.a.1", r#""kind":"cell","value":600"#),
        ("var:1.a.1", r#""kind":"cell","count":600"#),
        ("var:1.a.1:2", r#""kind":"array","len":2,"value":0"#),
        ("counter-array:1.a.1:2", r#""kind":"array","len":3,"count":0"#),
        ("queue:1.a.1:2", r#""kind":"queue","capacity":3"#),
        ("bag:1.a.1", r#""kind":"bag","capacity":3"#),
        ("bag:1.a.1", r#""kind":"queue""#),
        ("work-queue:1.a.1:3", r#""kind":"cell","raw":"""#),
        ("spread-map:1.a.1", r#""kind":"cell","value":[]"#),
        ("spread-var-array:1.a.1:3", r#""kind":"cell","value":[{"$ref":"var-array:1.a.5:2"}]"#),
    ] {
        let create = format!(r#"{{"create":"1.a.1",{variable}}}"#);
        let name = format!(r#"{{"name":"a","is":"{id}"}}"#);
        let holder = format!(r#"{{"create":"1.a.2","kind":"cell","value":[{{"$ref":"{id}"}}]}}"#);
        let (first, second) =
            (refusal(dump(&[&name, &create])), refusal(dump(&[&create, &holder])));
        assert!(first.starts_with(&format!("line 2 of dump: the handle {id} does not fit line 3")));
        assert!(
            second.starts_with(&format!("line 3 of dump: the handle {id} does not fit line 2"))
        );
    }
}

#[test]
fn a_mistyped_handle_that_a_cluster_has_stored_is_kept_with_a_warning() {
    let with = |create: &str, right: &str, mistyped: &str| {
        dump(&[
            &format!(r#"{{"create":"1.a.2","kind":"cell","value":{{"$ref":"{mistyped}"}}}}"#),
            &format!(r#"{{"create":"1.a.1",{create}}}"#),
            &format!(r#"{{"name":"a","is":"{right}"}}"#),
        ])
    };
    for (create, right, mistyped) in [
        (r#""kind":"cell","count":600"#, "counter:1.a.1", "var:1.a.1"),
        (r#""kind":"queue","capacity":3"#, "queue:1.a.1:3", "queue:1.a.1"),
    ] {
        let warning = read(with(create, right, mistyped).as_bytes()).unwrap().1.unwrap();
        assert!(warning.starts_with(&format!("On line 2, the handle {mistyped} does not fit")));
    }
    // An element's handle does not show that its array has the length that was meant.
    let shortened = with(r#""kind":"array","len":2,"value":0"#, "var:1.a.1:1", "var-array:1.a.1:3");
    assert!(refusal(shortened).contains("does not fit line 3"));
}

#[test]
fn a_dump_that_is_cut_short_or_badly_edited_is_refused_with_the_line() {
    let start = dump(&[
        r#"{"create":"1.a.1","kind":"array","len":2,"count":0}"#,
        r#"{"in":"1.a.1","at":1,"count":5}"#,
        r#"{"create":"1.a.2","kind":"bag","capacity":1}"#,
        r#"{"in":"1.a.2","value":1}"#,
        r#"{"create":"1.a.4","kind":"map"}"#,
        r#"{"in":"1.a.4","value":[[2,1]]}"#,
    ]);
    let ending = |line: &str| start.replace(END, &format!("{line}\n{END}"));
    let timer = |target| {
        format!(r#"{{"create":"1.a.3","kind":"timer","due_us":1,"target":"{target}","value":1}}"#)
    };
    assert_eq!(read(ending(&timer("1.a.2")).as_bytes()).unwrap().1, None);
    let warning = read(ending(r#"{"name":"a","is":"var:1.a.9"}"#).as_bytes()).unwrap().1.unwrap();
    assert!(warning.ends_with("such as 1.a.9 on line 8."), "{warning}");
    assert!(refusal(start.replace(END, "")).starts_with("line 8 of dump: it is missing"));
    assert!(refusal(ending(END)).starts_with("line 9 of dump: there is more after the end"));
    let unlisted = format!(r#"{{"create":"1.a.3","kind":"cell","raw":"c72154{:066}"}}"#, 0);
    for (line, complaint) in [
        (&*timer("1.a.1"), "not a bag or queue"),
        (&unlisted, "`refs` lacks"),
        (r#"{"create":"1.a.1","kind":"map"}"#, "exists already"),
        (r#"{"create":"1.a.3","kind":"map","value":1}"#, "`value` has no meaning"),
        (r#"{"create":"1.a.3","kind":"cell","value":1,"value":2}"#, "same key twice"),
        (r#"{"create":"1.a.3","kind":"cell","value":1,}"#, "trailing comma, at column 43"),
        (r#"{"in":"1.a.9","value":1}"#, "not yet created"),
        (r#"{"in":"1.a.1","at":2,"count":1}"#, "line 2 creates an array of 2"),
        (r#"{"in":"1.a.1","at":0,"value":1}"#, "cannot hold"),
        (r#"{"in":"1.a.1","at":0,"count":-1}"#, "not a count"),
        (r#"{"in":"1.a.1","at":1,"count":6}"#, "element 1 of 1.a.1 is given twice"),
        (r#"{"in":"1.a.2","value":2}"#, "is full"),
        (r#"{"in":"1.a.4","value":[[2.0,5]]}"#, "has the key 2.0 twice"),
        (r#"{"in":"1.a.4","value":[[3,1],[3.0,2]]}"#, "has the key 3.0 twice"),
        (r#"{"in":"1.a.4","value":["bob",5]}"#, "not a list of `[key, value]`"),
        (r#"{"in":"1.a.4","at":"abc","count":5}"#, "cannot hold"),
        (r#"{"name":"a","is":"b"}"#, "not an id"),
        (r#"{"name":"","is":"map:1.a.4"}"#, "a name has 1 to"),
        (r#"{"end":false}"#, "can only be true"),
        (r#"{"needs":"0.4","since":{"hosts":-1}}"#, "not a number of hosts"),
    ] {
        let error = refusal(ending(line));
        assert!(error.starts_with("line 8 of") && error.contains(complaint), "{error}");
    }
}

#[test]
fn timers_come_back_in_the_order_in_which_they_were_armed() {
    use tessel_wire::{Delivery, Schedule, Timestamp, VarId, WallTime};

    let var = |serial| VarId { host: HostId(1), maker: 10, serial };
    let (schedule, item) = (Schedule::At(WallTime(5)), Value::from(&[1][..]));
    let timer = Shape::Timer(Delivery { schedule, target: var(9), item }.to_cell());
    let create = |(serial, armed)| Mutation::Create(var(serial), timer.clone(), Timestamp(armed));
    let mut mutations = Vec::from([(1, 30), (2, 10), (3, 40), (4, 20)].map(create));
    mutations.push(Mutation::Create(var(9), Shape::Bag, Timestamp(2)));
    let restored = read(rewritten(mutations).unwrap().as_bytes()).unwrap().0;
    let mut timers = Vec::from_iter(restored.into_iter().filter_map(|it| match it {
        Mutation::Create(var, Shape::Timer(_), armed) => Some((armed, var.serial)),
        _ => None,
    }));
    timers.sort();
    assert_eq!(Vec::from_iter(timers.into_iter().map(|it| it.1)), [2, 4, 1, 3]);
}

#[test]
fn a_timer_comes_back_as_the_date_delay_or_lease_that_it_was() {
    let timer = |when: &str| {
        let line =
            format!(r#"{{"create":"1.a.3","kind":"timer",{when},"target":"1.a.2","value":1}}"#);
        dump(&[r#"{"create":"1.a.2","kind":"bag"}"#, &line])
    };
    let written = |text: &str| rewritten(read(text.as_bytes()).unwrap().0).unwrap();
    for when in [r#""due_us":5"#, r#""delay_us":5"#, r#""lease_us":5"#] {
        assert!(written(&timer(when)).contains(when));
    }
    let refusal = read(timer(r#""due_us":5,"delay_us":5"#).as_bytes()).unwrap_err();
    assert!(format!("{refusal:#}").contains("only one of"), "{refusal:#}");
}

#[test]
fn a_record_has_its_counts_in_its_fields() {
    let with_records = |records: &str| {
        dump(&[
            r#"{"create":"1.0000000000000009.1","kind":"records"}"#,
            &format!(r#"{{"in":"1.0000000000000009.1","value":[{records}]}}"#),
            r#"{"create":"1.0000000000000009.2","kind":"cell","value":[[{"$ref":"map:1.0000000000000009.1"}],["count"]]}"#,
        ])
    };
    let record = r#"["A1",{"count":7,"sku":"tea"}]"#;
    let (_, cells) = data(&with_records(record));
    let counts = cells.iter().filter(|(key, _)| Shape::FIELD_COUNTS.contains(&key.index));
    assert!(counts.map(|(_, count)| count).eq([&Content::Count(8)]));
    assert!(refusal(with_records(r#"["A1",{"sku":"tea"}]"#)).contains("`count` is missing"));
    assert!(refusal(with_records(r#"["A1",{"count":-1}]"#)).contains("negative"));
    assert!(refusal(with_records(&[record; 2].join(","))).contains("twice"));
}

#[test]
fn the_copies_of_a_variable_must_be_edited_alike() {
    let with_values = |first: u8, second: u8| {
        dump(&[
            r#"{"create":"1.9.1","kind":"cell","count":3}"#,
            &format!(r#"{{"create":"1.9.2","kind":"cell","value":{first}}}"#),
            r#"{"create":"2.9.3","kind":"cell","count":3}"#,
            &format!(r#"{{"create":"2.9.4","kind":"cell","value":{second}}}"#),
            r#"{"create":"1.9.5","kind":"cell","raw":"","refs":["1.9.1","1.9.2","2.9.3","2.9.4"]}"#,
            r#"{"name":"setting","is":"copied:1.9.5"}"#,
        ])
    };
    assert_eq!(read(with_values(5, 5).as_bytes()).unwrap().1, None);
    assert!(refusal(with_values(5, 6)).contains("must be alike"));
}

fn rewritten(mutations: Vec<Mutation>) -> Result<String> {
    let contents = Contents { cluster: ClusterId(7), hosts: vec![HostId(1)], taken_at: 9 };
    let mut out = Vec::new();
    super::write(&contents, [Ok((HostId(1), mutations))].into_iter(), &mut out)?;
    Ok(String::from_utf8(out)?)
}

#[test]
fn every_dead_job_is_restored_and_none_is_dumped_whose_letter_has_gone() {
    let text = dump(&[
        r#"{"create":"1.a.1","kind":"queue"}"#,
        r#"{"in":"1.a.1","value":"same"}"#,
        r#"{"in":"1.a.1","value":"same"}"#,
        r#"{"create":"1.a.2","kind":"bag"}"#,
        r#"{"create":"1.a.3","kind":"cell","raw":"","refs":["1.a.1","1.a.2"]}"#,
        r#"{"in":"1.a.2","job":"first","state":"dead","last_try":true,"place":[9,0],"value":"same"}"#,
        r#"{"in":"1.a.2","job":"second","state":"dead","place":[8,0],"value":"same"}"#,
        r#"{"in":"1.a.2","job":"edited","state":"dead","value":"other"}"#,
    ]);
    let ((mutations, warning), mut state) =
        (read(text.as_bytes()).unwrap(), tessel_state::State::default());
    assert!(warning.unwrap().contains("line 9"));
    let letter = mutations
        .iter()
        .find_map(|it| if let Mutation::Item(key, _) = it { Some(*key) } else { None });
    mutations.into_iter().for_each(|it| state.apply(it));
    for ids in [&["first", "second", "edited"][..], &["second", "edited"]] {
        let text =
            rewritten(state.clone().into_mutations().filter(Mutation::is_backed_up).collect())
                .unwrap();
        let lines = text.lines().map(|it| serde_json::from_str::<super::Line>(it).unwrap());
        assert_eq!(Vec::from_iter(lines.filter_map(|mut it| it.remove("job"))), ids);
        state.apply(Mutation::Item(letter.unwrap(), None));
    }
}

#[test]
fn jobs_with_no_records_are_dumped_with_their_ids_whatever_the_order_of_the_variables() {
    let text = dump(&[
        r#"{"create":"1.a.2","kind":"bag"}"#,
        r#"{"create":"1.a.1","kind":"queue"}"#,
        r#"{"create":"1.a.3","kind":"cell","raw":"","refs":["1.a.1","1.a.2"]}"#,
    ]);
    let mut mutations = read(text.as_bytes()).unwrap().0;
    mutations.retain(|it| matches!(it, Mutation::Create(var, ..) if !var.is_inborn()));
    let [bag, letters] = [0, 1].map(|at| mutations[at].variable().unwrap());
    mutations.insert(2, Mutation::Item(letters.at(0x20), Some(Value::from(&[7][..]))));
    mutations.insert(1, Mutation::Item(bag.at(0x10), Some(Value::from(&[7, 0, 0, 0, 0][..]))));
    let text = rewritten(mutations).unwrap();
    let lines = text.lines().map(|it| serde_json::from_str::<super::Line>(it).unwrap());
    assert_eq!(Vec::from_iter(lines.filter_map(|mut it| it.remove("job"))), ["#10", "#dead-20"]);
    assert_eq!(read(text.as_bytes()).unwrap().1, None);
}

#[test]
fn a_dead_job_finds_its_letter_though_its_queues_root_has_been_reclaimed() {
    let text = dump(&[
        r#"{"create":"1.a.1","kind":"queue"}"#,
        r#"{"in":"1.a.1","value":7}"#,
        r#"{"create":"1.a.2","kind":"bag"}"#,
        r#"{"in":"1.a.2","job":"refund","state":"dead","value":7}"#,
    ]);
    let mutations = read(text.as_bytes()).unwrap().0;
    assert_eq!(mutations.iter().filter(|it| matches!(it, Mutation::Item(..))).count(), 1);
}

#[test]
fn an_ordered_maps_entry_cannot_be_given_an_expiry() {
    let with = |more: &str| {
        dump(&[
            r#"{"create":"1.9.1","kind":"records"}"#,
            &format!(r#"{{"in":"1.9.1","value":[["tea",2]]{more}}}"#),
            r#"{"create":"1.9.2","kind":"cell","value":[[{"$ref":"map:1.9.1"}],[]]}"#,
            r#"{"create":"1.9.3","kind":"records"}"#,
            r#"{"create":"1.9.4","kind":"cell","value":[{"$ref":"record-map:1.9.2"},[["",[],[{"$ref":"map:1.9.3"}]]]]}"#,
        ])
    };
    read(with("").as_bytes()).unwrap();
    assert!(
        refusal(with(r#","delay_us":5"#))
            .starts_with("line 3 of dump: an ordered map's entries cannot")
    );
}

#[test]
fn a_dump_with_data_of_format_0_4_has_a_line_that_release_0_3_refuses() {
    let forward =
        r#"{"create":"1.a.1","kind":"array","len":0,"value":{"$ref":"spread-var-array:1.a.9:5"}}"#;
    let mutations = read(dump(&[forward]).as_bytes()).unwrap().0;
    let text = rewritten(mutations.clone()).unwrap();
    assert!(text.contains(r#"{"needs":"0.4","#) && read(text.as_bytes()).unwrap().0 == mutations);
    let check =
        |format| mutations.iter().try_for_each(|it| crate::backup::needs::check(it, format));
    assert!(check(tessel_wire::Format::V0_4).is_ok());
    assert!(check(tessel_wire::Format::V0_3).unwrap_err().to_string().contains("spread anew"));
    assert!(refusal(text.replace("0.4", "9.9")).starts_with("line 2 of dump: it needs release"));
}

#[test]
fn the_jobs_of_a_queue_that_has_had_only_puts_keep_their_ids() {
    let with_root = |root| {
        let (letters, bag) =
            (r#"{"create":"1.a.1","kind":"queue"}"#, r#"{"create":"1.a.2","kind":"bag"}"#);
        let text = dump(&[letters, bag, r#"{"in":"1.a.2","value":7}"#, root]);
        rewritten(read(text.as_bytes()).unwrap().0).unwrap()
    };
    assert!(
        with_root(r#"{"create":"1.a.3","kind":"cell","raw":"","refs":["1.a.1","1.a.2"]}"#)
            .contains(r##""job":"#2""##)
    );
    assert!(with_root("").contains(r#".2","value":7}"#));
}

fn state_of(text: &str) -> tessel_state::State {
    let mut state = tessel_state::State::default();
    read(text.as_bytes()).unwrap().0.into_iter().for_each(|it| state.apply(it));
    state
}

/// A dump of a state, without the variables that are `gone`.
fn dump_of(state: tessel_state::State, gone: &[VarId]) -> String {
    let is_left = |it: &Mutation| it.variable().is_none_or(|var| !gone.contains(&var));
    let mutations = state.into_mutations().filter(Mutation::is_backed_up).filter(is_left);
    rewritten(mutations.collect()).unwrap()
}

/// A dump of a work queue whose bag is `1.a.2`, with some more lines.
fn work_queue(lines: &[&str]) -> String {
    let parts = [
        r#"{"create":"1.a.1","kind":"queue"}"#,
        r#"{"create":"1.a.2","kind":"bag"}"#,
        r#"{"create":"1.a.3","kind":"cell","raw":"","refs":["1.a.1","1.a.2"]}"#,
    ];
    dump(&[&parts, lines].concat())
}

#[test]
fn a_dump_is_restored_whichever_part_of_its_garbage_has_been_deleted() {
    let parsed = |text| serde_json::from_str::<super::Line>(text).unwrap();
    let subject = |line: &super::Line| {
        line.get("create").or(line.get("in")).map(|it| super::values::variable(it).unwrap())
    };
    let more = work_queue(&[
        r#"{"in":"1.a.1","value":"a letter with no record"}"#,
        r#"{"create":"1.b.1","kind":"cell","count":3}"#,
        r#"{"create":"1.b.2","kind":"cell","value":5}"#,
        r#"{"create":"1.b.3","kind":"cell","raw":"","refs":["1.b.1","1.b.2"]}"#,
        r#"{"name":"one copy","is":"copied:1.b.3"}"#,
    ]);
    for sample in [SAMPLE, include_str!("../../../tests/releases/0.3/dump.jsonl"), &more] {
        // Each name becomes a variable that nothing leads to.
        let lines = Vec::from_iter(sample.lines().map(parsed).enumerate().map(|(nth, line)| {
            let Some(id) = line.get("is") else { return line };
            let holder =
                format!(r#"{{"create":"1.c.{nth}","kind":"cell","value":{{"$ref":{id}}}}}"#);
            serde_json::from_str(&holder).unwrap()
        }));
        let without = |gone: &[VarId]| {
            let left = lines.iter().filter(|it| subject(it).is_none_or(|it| !gone.contains(&it)));
            String::from_iter(left.map(|it| serde_json::to_string(it).unwrap() + "\n"))
        };
        let (state, mut random) = (state_of(&without(&[])), fastrand::Rng::with_seed(1));
        for round in 0..200 {
            let created = lines.iter().filter(|it| it.contains_key("create")).filter_map(subject);
            let gone = Vec::from_iter(created.filter(|_| random.u32(..8) <= round % 6));
            for text in [without(&gone), dump_of(state.clone(), &gone)] {
                state_of(&text);
            }
        }
    }
}

#[test]
fn what_a_name_leads_to_must_be_whole() {
    let text = work_queue(&[
        r#"{"in":"1.a.2","job":"refund","value":7}"#,
        r#"{"create":"1.b.1","kind":"bag"}"#,
        r#"{"create":"1.b.2","kind":"timer","due_us":1,"target":"1.b.1","value":{"$ref":"work-queue:1.a.3:1"}}"#,
        r#"{"name":"later","is":"bag:1.b.1"}"#,
    ]);
    let text = text.replace(r#"{"create":"1.a.1","kind":"queue"}"#, "");
    assert!(refusal(text).contains("cannot hold a job"));
}

#[test]
fn equal_dead_jobs_keep_their_order_whatever_follows_them() {
    let ids = |text: &str| {
        let text = dump_of(state_of(text), &[]);
        let lines = text.lines().map(|it| serde_json::from_str::<super::Line>(it).unwrap());
        Vec::from_iter(lines.filter_map(|mut it| it.remove("job")))
    };
    let of_release_0_3 = work_queue(&[
        r#"{"in":"1.a.2","job":"a","state":"dead","place":[9,0],"value":0}"#,
        r#"{"in":"1.a.2","job":"b","state":"dead","place":[8,0],"value":0}"#,
    ]);
    let out_of_turn = dump_of(state_of(&of_release_0_3), &[]).replace("[9,0]", "[7,0]");
    for text in [of_release_0_3, out_of_turn] {
        for more in ["", "\n", "{\"create\":\"1.b.1\",\"kind\":\"bag\"}\n"] {
            assert_eq!(ids(&text.replace(END, &format!("{more}{END}"))), ["b", "a"]);
        }
    }
}

#[test]
fn a_suffix_on_a_jobs_line_counts_its_tries() {
    let with = |more| work_queue(&[&format!(r#"{{"in":"1.a.2","job":"a","value":7,{more}}}"#)]);
    assert_eq!(data(&with(r#""suffix":"00000002""#)), data(&with(r#""tries":2"#)));
    for wrong in [r#""suffix":"02""#, r#""suffix":"00000002","tries":1"#] {
        assert!(refusal(with(wrong)).starts_with("line 5 of dump: a job"));
    }
    let odd = work_queue(&[r#"{"in":"1.a.2","job":"a","raw":"0700000002"}"#]);
    assert!(dump_of(state_of(&odd), &[]).contains(r#""raw":"0700000002""#));
}

#[test]
fn a_letter_with_no_record_keeps_its_id_beside_large_queues() {
    let lines = [r#"{"in":"1.a.1","value":7}"#, r#"{"create":"1.b.1","kind":"queue"}"#];
    let mut mutations = read(work_queue(&lines[..1]).as_bytes()).unwrap().0;
    let create = read(dump(&lines[1..]).as_bytes()).unwrap().0.remove(0);
    let large = Value::from(&rmp_serde::to_vec(&"x".repeat(1 << 19)).unwrap()[..]);
    let queue = create.variable().unwrap();
    let items = (1..=512).map(|at| Mutation::Item(queue.at(at), Some(large.clone())));
    mutations.splice(..0, [create].into_iter().chain(items));
    assert!(rewritten(mutations).unwrap().contains("#dead-"), "the letter has lost its id");
}
