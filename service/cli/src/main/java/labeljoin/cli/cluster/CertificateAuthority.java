package labeljoin.cli.cluster;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateParsingException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.server.identity.JsonFiles;
import labeljoin.server.security.Credentials;
import labeljoin.server.security.NodeCertificates;
import labeljoin.server.security.TlsFiles;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority, with P-256 keys. */
record CertificateAuthority(Path certificateFile, Path keyFile) {
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final X500Name NAME = new X500Name("CN=labeljoin cluster authority");

  void create() throws IOException {
    try {
      KeyPair keys = generateKeys();
      writePem(keyFile, new JcaPKCS8Generator(keys.getPrivate(), null).generate());
      writeOwnCertificate(keys);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot create the certificate authority", e);
    }
  }

  /** Signs its own certificate again. The key stays, so either certificate verifies every node. */
  void renew() throws IOException {
    try {
      writeOwnCertificate(readKeys());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot renew " + certificateFile, e);
    }
  }

  /** Throws unless {@link #issue} has what it needs. */
  void checkFiles() throws IOException {
    for (Path file : List.of(certificateFile, keyFile)) {
      if (!Files.isReadable(file)) {
        throw ServiceException.invalid(
            file
                + " is missing; only the directory that `labeljoin init` wrote can issue certificates");
      }
    }
    if (!(readPem(certificateFile) instanceof X509CertificateHolder authority)
        || !authority.getSubject().equals(NAME)
        || !(readPem(keyFile) instanceof PrivateKeyInfo)) {
      throw ServiceException.invalid(
          certificateFile
              + " and "
              + keyFile
              + " are not the authority that `labeljoin init` wrote");
    }
  }

  /** Returns the DNS names and IP addresses of the certificate in {@code files}, if it exists. */
  static List<String> readNames(TlsFiles files) throws IOException {
    if (!Files.exists(files.certificate())) {
      return List.of();
    }
    try {
      Collection<List<?>> names =
          Credentials.readCertificates(files.certificate()).getFirst().getSubjectAlternativeNames();
      return names == null
          ? List.of()
          : names.stream().map(name -> String.valueOf(name.get(1))).toList();
    } catch (CertificateParsingException e) {
      throw new IOException("cannot read the names of " + files.certificate(), e);
    }
  }

  private KeyPair readKeys() throws IOException {
    JcaPEMKeyConverter converter = new JcaPEMKeyConverter();
    return new KeyPair(
        converter.getPublicKey(
            ((X509CertificateHolder) readPem(certificateFile)).getSubjectPublicKeyInfo()),
        converter.getPrivateKey((PrivateKeyInfo) readPem(keyFile)));
  }

  private void writeOwnCertificate(KeyPair keys)
      throws GeneralSecurityException, IOException, OperatorCreationException {
    X509v3CertificateBuilder builder =
        beginCertificate(NAME, keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writePem(certificateFile, sign(builder, keys.getPrivate()));
  }

  /**
   * Issues a certificate for the node's host and {@code furtherNames}, as a server and a client.
   */
  void issue(NodeSpec node, List<String> furtherNames, TlsFiles files) throws IOException {
    X509CertificateHolder authority = (X509CertificateHolder) readPem(certificateFile);
    PrivateKey authorityKey = readKeys().getPrivate();
    GeneralName[] names =
        Stream.concat(Stream.of(node.host()), furtherNames.stream())
            .map(
                name ->
                    new GeneralName(
                        IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName,
                        name))
            .distinct()
            .toArray(GeneralName[]::new);
    try {
      KeyPair keys = generateKeys();
      X509CertificateHolder certificate =
          sign(
              beginCertificate(new X500Name(NodeCertificates.formatSubject(node)), keys)
                  .addExtension(
                      Extension.authorityKeyIdentifier,
                      false,
                      new JcaX509ExtensionUtils()
                          .createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()))
                  .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                  .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                  .addExtension(
                      Extension.extendedKeyUsage,
                      false,
                      new ExtendedKeyUsage(
                          new KeyPurposeId[] {
                            KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                          })),
              authorityKey);
      Object key = new JcaPKCS8Generator(keys.getPrivate(), null).generate();
      writePem(files.authorityCertificate(), authority);
      writePem(files.certificate(), certificate);
      writePem(files.privateKey(), key);
      writePem(files.keyAndCertificate(), key, certificate);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue a certificate for node " + node.id(), e);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder beginCertificate(X500Name subject, KeyPair keys)
      throws GeneralSecurityException, IOException {
    // A client's or a peer's clock may be behind the issuer's by any amount.
    return new JcaX509v3CertificateBuilder(
            NAME,
            new BigInteger(120, new SecureRandom()),
            Date.from(Instant.EPOCH),
            Date.from(Instant.now().plus(VALIDITY)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder builder, PrivateKey key)
      throws OperatorCreationException {
    return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
  }

  private static Object readPem(Path file) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      return parser.readObject();
    }
  }

  private static void writePem(Path file, Object... objects) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      for (Object object : objects) {
        writer.writeObject(object);
      }
    }
    JsonFiles.writeBytes(file, text.toString().getBytes(StandardCharsets.US_ASCII));
  }
}
