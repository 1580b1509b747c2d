apiVersion: v2
name: liana
description: A replicated, cached store for social graphs. It runs the nodes that a Liana cluster file lists.
type: application
version: 0.1.0
appVersion: "0.1.0"
kubeVersion: ">=1.27.0-0"
keywords: [database, graph, cache]
