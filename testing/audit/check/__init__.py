"""Judges a history. It reads only the recorded files, and imports nothing from `record`.

A check is a generator. For each case that it judges it yields `None`, or a sentence about the violation.
"""
