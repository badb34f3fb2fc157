# In an unpacked release archive: docker build -f deploy/functions/Dockerfile -t headstart-function .
# The image runs on Cloud Run, Knative and Lambda. For a custom scorer, copy its jar and set
# HEADSTART_SCORER and HEADSTART_SCORER_JAR.
FROM eclipse-temurin:17-jre
COPY LICENSE THIRD-PARTY-NOTICES.md /opt/headstart/
COPY lib /opt/headstart/lib
COPY conf /opt/headstart/conf
COPY bin /opt/headstart/bin
USER 10001:10001
ENTRYPOINT ["/opt/headstart/bin/headstart", "function"]
