//! Lending the vault's records, and noting each one that the next commit must store.

use std::collections::BTreeMap;

use super::OpenVault;
use super::change::remember;
use crate::node::env::record::{DeviceRecord, Grounds, GuardianRecord, Own, Record};
use crate::{Error, JournalId, Result};

impl OpenVault {
    pub fn records(&self) -> &BTreeMap<JournalId, Record> {
        &self.bound.records
    }

    pub fn record(&self, id: JournalId) -> Result<&Record> {
        self.bound.records.get(&id).ok_or_else(|| unknown(id))
    }

    pub fn record_mut(&mut self, id: JournalId) -> Result<&mut Record> {
        self.has_followed = false;
        self.well_noted.remove(&id);
        self.change_record(id)
    }

    pub fn guardian_mut(&mut self, id: JournalId) -> Result<&mut GuardianRecord> {
        self.record_mut(id).map(Record::guardian_mut)
    }

    pub fn device_mut(&mut self, id: JournalId) -> Result<&mut DeviceRecord> {
        self.record_mut(id).map(Record::device_mut)
    }

    pub(super) fn change_record(&mut self, id: JournalId) -> Result<&mut Record> {
        self.record(id)?;
        remember(&mut self.unchanged, &self.bound.records, id);
        let record = self.bound.records.get_mut(&id).ok_or_else(|| unknown(id))?;
        self.changed.entry(id).or_insert(record.version);
        Ok(record)
    }

    pub fn record_or(&mut self, id: JournalId, new: Record) -> &mut Record {
        (self.may_log, self.has_followed) = (false, false);
        remember(&mut self.unchanged, &self.bound.records, id);
        let record = self.bound.records.entry(id).or_insert(new);
        self.changed.entry(id).or_insert(record.version);
        self.well_noted.remove(&id);
        record
    }

    pub fn grounds(&self, id: JournalId) -> Option<&Grounds> {
        self.bound.grounds.get(&id)
    }

    pub fn set_grounds(&mut self, id: JournalId, grounds: Option<Grounds>) {
        let version = self.bound.records.get(&id).map_or(0, |record| record.version);
        self.changed.entry(id).or_insert(version);
        self.has_followed = false;
        self.new_grounds.insert(id);
        self.bound.set_grounds(id, grounds);
    }

    pub fn own(&self) -> &Own {
        &self.bound.own
    }

    pub fn own_mut(&mut self) -> &mut Own {
        self.own_changed = true;
        &mut self.bound.own
    }
}

fn unknown(id: JournalId) -> Error {
    Error::NotFound(format!("this phone does not hold journal {id:.16}"))
}
