//! The fields of one line, read with errors that name the field.

use std::collections::HashSet;

use kinfold_core::limits::NAME_BYTES_MAX;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

/// Why a line is malformed.
pub type Checked<T> = Result<T, String>;

/// A line's JSON object. Fields that nobody asks for are ignored, so that the format can grow.
pub struct Fields(Map<String, Value>);

/// The declared names of phones, or of identities.
pub struct Names {
    kind: &'static str,
    declared: HashSet<String>,
}

impl Fields {
    pub fn parse(text: &str) -> Checked<Self> {
        match serde_json::from_str(text) {
            Ok(Value::Object(fields)) => Ok(Self(fields)),
            Ok(_) => Err("not a JSON object".into()),
            Err(error) => {
                Err(format!("not valid JSON: {error}").replace(" at line 1 column", " at column"))
            }
        }
    }

    pub fn has(&self, field: &str) -> bool {
        self.0.contains_key(field)
    }

    pub fn optional<T: DeserializeOwned>(&mut self, field: &str) -> Checked<Option<T>> {
        let value = self.0.remove(field).map(whole).map(serde_json::from_value).transpose();
        value.map_err(|error| format!("`{field}`: {error}"))
    }

    pub fn required<T: DeserializeOwned>(&mut self, field: &str) -> Checked<T> {
        self.optional(field)?.ok_or_else(|| format!("`{field}` is missing"))
    }

    /// The declared name in `field`.
    pub fn name(&mut self, field: &str, names: &Names) -> Checked<String> {
        let name: String = self.required(field)?;
        names.check(&name).map(|()| name)
    }

    /// The declared names in `field`.
    pub fn names(&mut self, field: &str, names: &Names) -> Checked<Vec<String>> {
        let listed: Vec<String> = self.required(field)?;
        listed.iter().try_for_each(|name| names.check(name)).map(|()| listed)
    }
}

impl Names {
    pub fn new(kind: &'static str) -> Self {
        Self { kind, declared: HashSet::new() }
    }

    pub fn declare(&mut self, name: &str) -> Checked<()> {
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) {
            return Err(format!("the {}'s name must have 1 to {NAME_BYTES_MAX} bytes", self.kind));
        }
        match self.declared.insert(name.into()) {
            false => Err(format!("{} {name:?} is declared twice", self.kind)),
            true => Ok(()),
        }
    }

    pub fn check(&self, name: &str) -> Checked<()> {
        match self.declared.contains(name) {
            true => Ok(()),
            false => Err(format!("{} {name:?} is not declared", self.kind)),
        }
    }
}

/// JSON has one kind of number, so `10.0` and `1e6` are whole numbers too.
fn whole(value: Value) -> Value {
    match value.as_f64().filter(|_| value.is_f64()) {
        Some(number) if number as u64 as f64 == number => (number as u64).into(),
        _ => value,
    }
}

/// An item that occurs more than once.
pub fn repeated<T: Ord + Copy>(mut items: Vec<T>) -> Option<T> {
    items.sort_unstable();
    items.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| pair[0])
}
