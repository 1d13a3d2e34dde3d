//! What a test may ask of a benchmark: the promises, but no speed.

use std::process::Output;

use serde_json::Value;

/// Its result, in which every check that is not timed has passed.
pub fn of_benchmark(output: &Output) -> Value {
    let [out, errors] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    let result = out.lines().last().and_then(|line| serde_json::from_str::<Value>(line).ok());
    let result = result.unwrap_or_else(|| panic!("it gave no result: {errors}{out}"));
    let checks = result["checks"].as_array().unwrap();
    let failed: Vec<_> = checks.iter().filter(|check| !check["failure"].is_null()).collect();
    assert!(failed.iter().all(|check| check["timed"] == true), "{errors}{result}");
    assert_eq!(result["ok"], failed.is_empty());
    assert_eq!(output.status.success(), failed.is_empty(), "{errors}");
    result
}
