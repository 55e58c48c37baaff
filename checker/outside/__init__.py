"""Checks Takt's promises from outside, through real clients, with no code of Takt's."""
