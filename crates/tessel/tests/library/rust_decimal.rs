//! Stands in for the crate of this name. The library knows a wrapped decimal by the file that serializes it.

pub struct Decimal(pub &'static str);

impl serde::Serialize for Decimal {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(self.0)
    }
}
