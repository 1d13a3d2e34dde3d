# Three nodes on one machine, for trying Tessel and for development:
#
#   docker compose -f deploy/compose.yaml up --detach
#   docker compose -f deploy/compose.yaml exec node1 tessel status
#
# Programs on this machine connect to 127.0.0.1:7400, and the live page is at http://127.0.0.1:7480.
# Other containers on this network connect to node1:7400,node2:7400,node3:7400. There is no TLS, so
# whoever can reach a node can do anything.

name: tessel

x-build: &build
  context: ..
  dockerfile: deploy/Containerfile

x-node: &node
  build: *build
  restart: on-failure
  stop_grace_period: 10s
  ulimits:
    nofile: 131072
  healthcheck:
    test: [CMD, tessel, health, --ready]
    interval: 5s
    timeout: 5s
    start_period: 60s

x-environment: &environment
  TESSEL_INSECURE: "true"
  TESSEL_PEERS: node1:7400,node2:7400,node3:7400

services:
  node1:
    <<: *node
    hostname: node1
    environment:
      <<: *environment
      TESSEL_ADVERTISE: node1:7400
    volumes: [node1:/var/lib/tessel]
    ports: ["127.0.0.1:7400:7400", "127.0.0.1:7480:7480"]

  node2:
    <<: *node
    hostname: node2
    environment:
      <<: *environment
      TESSEL_ADVERTISE: node2:7400
    volumes: [node2:/var/lib/tessel]

  node3:
    <<: *node
    hostname: node3
    environment:
      <<: *environment
      TESSEL_ADVERTISE: node3:7400
    volumes: [node3:/var/lib/tessel]

  # Founds the cluster if all three volumes are empty. Otherwise `init` is refused, and changes nothing.
  init:
    build: *build
    depends_on: [node1, node2, node3]
    entrypoint: [sh, -c]
    command:
      - tessel init --timeout 60 node1:7400 node2:7400 node3:7400 || tessel status --address node1:7400
    healthcheck:
      disable: true

volumes:
  node1:
  node2:
  node3:
