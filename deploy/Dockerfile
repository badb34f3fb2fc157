# In an unpacked release archive: docker build -f deploy/Dockerfile -t headstart .
FROM eclipse-temurin:17-jre
COPY LICENSE THIRD-PARTY-NOTICES.md /opt/headstart/
COPY lib /opt/headstart/lib
COPY conf /opt/headstart/conf
COPY bin /opt/headstart/bin
RUN install -d -o 10001 -g 10001 /var/lib/headstart
USER 10001:10001
WORKDIR /var/lib/headstart
ENTRYPOINT ["/opt/headstart/bin/headstart"]
