apiVersion: v2
name: freshpath
description: One region of freshpath, on the embedded source or on PostgreSQL. No real cluster has run this chart.
version: 0.1.0
# unhealthyPodEvictionPolicy is on by default from 1.27.
kubeVersion: ">=1.27.0-0"
