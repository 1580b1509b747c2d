"""Runs clusters through faults, and writes down what clients send and get. It judges nothing."""
