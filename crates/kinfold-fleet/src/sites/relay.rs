//! A relay of the service: `kinfold relay`, with the settings that an operator would write.

use std::net::SocketAddr;
use std::path::Path;

use serde_json::{Map, json};

use super::layout::{SITE_NAMES, cell_name};
use super::postgres::RELAYS;
use super::recipe::Recipe;
use super::secrets::Secrets;
use super::{Layout, programs, seaweed};
use crate::relaying::{SITES, site_of};

/// Its settings, in its folder.
pub const SETTINGS: &str = "relay.toml";

/// The addresses at which one relay reaches the stores.
#[derive(Default)]
pub struct Routes {
    pub cells: Vec<[SocketAddr; SITES]>,
    pub bucket: Option<SocketAddr>,
}

/// What all relays share.
pub struct Common<'a> {
    pub kinfold: &'a Path,
    pub key_file: &'a Path,
    pub layout: &'a Layout,
    pub secrets: &'a Secrets,
    pub extra: &'a toml::Table,
}

pub fn recipe(common: &Common, index: usize, routes: &Routes) -> anyhow::Result<Recipe> {
    let Common { kinfold, key_file, layout, secrets, extra } = *common;
    let url = |address| json!(format!("postgresql://{RELAYS}@{address}/{RELAYS}"));
    let cells = routes.cells.iter().enumerate().map(|(cell, copies)| {
        let copies = SITE_NAMES.map(String::from).into_iter().zip(copies.map(url));
        (cell_name(cell), Map::from_iter(copies).into())
    });
    let mut settings = json!({
        "key_file": key_file.display().to_string(),
        "listen": layout.relay(index),
        "metrics": layout.metrics(index),
        "service": {
            "site": SITE_NAMES[site_of(index)],
            "root_certificate": "ca.pem",
            "password_file": "database.password",
            "cells": Map::from_iter(cells),
        },
    });
    let mut files = vec![
        ("ca.pem", secrets.authority.clone()),
        ("database.password", secrets.relay_password.clone()),
    ];
    if let Some(address) = routes.bucket {
        let (name, secret, file) = (seaweed::NAME, &secrets.bucket_secret, "bucket.credentials");
        let url = format!("http://{address}/{name}");
        settings["bucket"] = json!({ "url": url, "credentials_file": file });
        files.push((file, format!("AWS_ACCESS_KEY_ID={name}\nAWS_SECRET_ACCESS_KEY={secret}\n")));
    }
    let mut settings = toml::Table::try_from(settings)?;
    crate::generate::merge(&mut settings, extra.clone());
    files.push((SETTINGS, settings.to_string()));
    Ok(Recipe::of_relay(kinfold, files))
}

/// Runs `kinfold service WORDS` with a relay's settings, and returns what it printed.
pub fn operate(kinfold: &Path, settings: &Path, words: &[&str]) -> anyhow::Result<String> {
    let mut command = programs::command(&kinfold.to_string_lossy());
    programs::output(command.arg("service").args(words).arg("--config").arg(settings))
}
