#!/bin/sh
# Runs one node of a pool with a `network`, on a whole machine: see ../README.md.
# Usage: sbatch --array=1-COUNT --mem=SIZE node.sbatch BUNDLE HOST_CONFIG
#SBATCH --job-name=contrail
#SBATCH --exclusive
# Lets the node hand its queries over before the job's time is up.
#SBATCH --signal=B:TERM@30
set -eu

address=$(getent ahostsv4 "$SLURMD_NODENAME" | awk '$1 !~ /^127\./ { print $1; exit }')
# A quarter of the job's memory is left for the system's file cache.
exec "$1/bin/contrail" node --settings "$2/node.toml" --name "$SLURMD_NODENAME" --address "$address" \
    --cores "$SLURM_CPUS_ON_NODE" --memory "$((SLURM_MEM_PER_NODE * 3 / 4))MiB"
