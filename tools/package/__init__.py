"""Builds the library for phones: an Android archive, and a Swift package."""
