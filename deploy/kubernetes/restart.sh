#!/bin/sh
# Restarts the StatefulSet's pods one at a time, so that they take up a new image or other change.
# It stops a node only while every replica is up and has caught up, and otherwise fails.
#
#   ./restart.sh [SECONDS]    the longest to wait for each node, which is 600 unless you say
#
# If a pod is down because of a bad change, undo the change, and delete that pod yourself.
set -eu
seconds=${1:-600}

# This fails if that pod is down, and waits if any other is.
wait_in() { kubectl exec "$1" -- tessel upgrade wait --timeout "$seconds"; }

pods=$(kubectl get pods --selector app.kubernetes.io/name=tessel --output name)
set -- $pods
for pod in "$@"; do
    wait_in "$pod"
    kubectl delete "$pod"
done
wait_in "$1"
