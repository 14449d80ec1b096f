//! The credentials of a host's API and of a log server.

use std::path::PathBuf;

use clap::builder::BoolishValueParser;

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "API")]
pub struct ApiSettings {
    /// JSON array of the accepted API tokens, each with a name, token and scope [default: WAKEDISK_TOKEN, with every permission]
    #[arg(long, env = "WAKEDISK_TOKEN_FILE", value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// PEM certificate chain. With --tls-key and --tls-ca, connections use TLS
    #[arg(long, env = "WAKEDISK_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// PEM private key of --tls-cert
    #[arg(long, env = "WAKEDISK_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// PEM authorities of all hosts' and log servers' certificates, this one's included. No others are trusted
    #[arg(long, env = "WAKEDISK_TLS_CA", value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
    // Saves the certificates. Off, because whoever reads a token on the network can delete every disk. Turn it on where
    // the network is encrypted or trusted, and while a cluster moves to TLS. See journal/access-control.md.
    /// Accept and send tokens without TLS on addresses other than loopback
    #[arg(long, env = "WAKEDISK_ALLOW_CLEARTEXT_TOKENS", value_parser = BoolishValueParser::new())]
    pub allow_cleartext_tokens: bool,
}
