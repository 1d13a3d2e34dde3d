# Runs the next of the trials that are named, at full size.
n=$(cat /tmp/trial 2>/dev/null || echo 0); echo $((n+1)) > /tmp/trial
shift $n
for f in $(echo $1 | tr , ' '); do
python3 ../candidate/trial.py ../candidate/target/release $f --nodes 8 --bins 3000000 --workers 2400 --rate 100000 --warm-up 3 --seconds 3 --kill-at 2
done
