//! Checks a benchmark's result for a test.

use std::process::Output;

use serde_json::Value;

/// Returns a benchmark's result, and asserts that every check passed.
pub fn of_benchmark(output: &Output) -> Value {
    let [out, errors] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    let result = out.lines().last().and_then(|line| serde_json::from_str::<Value>(line).ok());
    let result = result.unwrap_or_else(|| panic!("it gave no result: {errors}{out}"));
    assert!(output.status.success() && result["ok"] == true, "{errors}{result}");
    result
}
